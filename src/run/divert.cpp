#include "run/divert.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>

namespace sbx::run {
namespace {

/// An executable or a shared library, as the loader has mapped it. See elf(5).
class Loaded {
 public:
  explicit Loaded(const dl_phdr_info& info)
      : base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {
    const auto dynamic = std::ranges::find(segments_, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
    if (dynamic == segments_.end()) return;
    for (auto* tag = std::bit_cast<Elf64_Dyn*>(base_ + dynamic->p_vaddr); tag->d_tag != 0; ++tag) {
      if (tag->d_tag < DT_NUM) tags_[tag->d_tag] = tag->d_un.d_val;
    }
  }

  void divert(std::string_view function, Elf64_Addr replacement) const {
    if (segment_with(replacement, PT_LOAD) != nullptr) return;
    for (const auto& [list, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
      for (const auto& use : std::span(table<Elf64_Rela>(list), tags_[size] / sizeof(Elf64_Rela))) {
        const Elf64_Sym& symbol = table<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(use.r_info)];
        if (table<char>(DT_STRTAB) + symbol.st_name == function)
          write(base_ + use.r_offset, replacement);
      }
    }
  }

 private:
  /// The loader adds the base to these only where it can write them.
  template <class Entry>
  const Entry* table(int tag) const {
    return std::bit_cast<const Entry*>(tags_[tag] + (tags_[tag] < base_ ? base_ : 0));
  }

  const Elf64_Phdr* segment_with(Elf64_Addr address, Elf64_Word type) const {
    const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
      return segment.p_type == type && address - base_ - segment.p_vaddr < segment.p_memsz;
    });
    return found == segments_.end() ? nullptr : &*found;
  }

  void write(Elf64_Addr slot, Elf64_Addr value) const {
    if ((segment_with(slot, PT_LOAD)->p_flags & PF_W) == 0) return;
    const Elf64_Addr page_bytes = getpagesize();
    const Elf64_Addr page = slot / page_bytes * page_bytes;
    // The loader seals only the whole pages of that segment.
    const Elf64_Phdr* fixed = segment_with(slot, PT_GNU_RELRO);
    const bool is_sealed =
        fixed != nullptr && page + page_bytes <= base_ + fixed->p_vaddr + fixed->p_memsz;
    const auto allow = [&](int use) {
      return !is_sealed || mprotect(std::bit_cast<void*>(page), page_bytes, use) == 0;
    };
    if (allow(PROT_READ | PROT_WRITE)) *std::bit_cast<Elf64_Addr*>(slot) = value;
    allow(PROT_READ);
  }

  Elf64_Addr base_;
  std::span<const Elf64_Phdr> segments_;
  std::array<Elf64_Xword, DT_NUM> tags_{};
};

}  // namespace

void divert_calls(std::string_view function, void* replacement) {
  std::pair order(function, std::bit_cast<Elf64_Addr>(replacement));
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t /*size*/, void* given) {
        const auto [name, address] = *static_cast<decltype(order)*>(given);
        Loaded(*info).divert(name, address);
        return 0;
      },
      &order);
}

}  // namespace sbx::run

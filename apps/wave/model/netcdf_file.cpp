// netCDF-3. A netCDF-4 file is HDF5.
#include <netcdf.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <string>
#include <utility>

#include "file.hpp"
#include "model/readers.hpp"
#include "model/variable.hpp"

namespace wave {
namespace {

class NetcdfFile {
 public:
  // The library would take a path such as "http://..." for a server.
  explicit NetcdfFile(const FileModel& model) : model_(model) {
    check(nc_open(std::filesystem::canonical(model.path).c_str(), NC_NOWRITE, &file_));
  }
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile() { nc_close(file_); }

  [[nodiscard]] std::vector<double> read(const Problem& problem, const Box& box) const {
    int count = 0;
    check(nc_inq_nvars(file_, &count));
    Contents contents{.file = {.path = "/ "}};
    read_attributes(NC_GLOBAL, contents.file);
    for (int id = 0; id < count; ++id) contents.variables.push_back(variable(id));
    refuse_cut(contents.variables);
    contents.variables.push_back(contents.file);
    return read_contents(model_, problem, box, contents, choose_speeds(model_, contents));
  }

 private:
  void check(int status) const {
    if (status == NC_NOERR) return;
    throw bad_input("{} cannot be read as netCDF-3: {}", model_.path.string(), nc_strerror(status));
  }

  template <class Ask, class... Ids>
  [[nodiscard]] std::string name_from(Ask ask, Ids... ids) const {
    std::array<char, NC_MAX_NAME + 1> name{};
    check(ask(file_, ids..., name.data()));
    return name.data();
  }

  [[nodiscard]] std::vector<int> dimensions_of(int id) const {
    int count = 0;
    check(nc_inq_varndims(file_, id, &count));
    std::vector<int> dimensions(count);
    check(nc_inq_vardimid(file_, id, dimensions.data()));
    return dimensions;
  }

  struct Attribute {
    std::string name;
    nc_type type = NC_NAT;
    std::size_t length = 0;
  };

  [[nodiscard]] std::vector<Attribute> attributes_of(int id) const {
    int count = 0;
    check(nc_inq_varnatts(file_, id, &count));
    std::vector<Attribute> attributes(count);
    for (int i = 0; auto& [name, type, length] : attributes) {
      name = name_from(nc_inq_attname, id, i++);
      check(nc_inq_att(file_, id, name.c_str(), &type, &length));
    }
    return attributes;
  }

  [[nodiscard]] int bytes_of(nc_type type) const {
    std::size_t bytes = 0;
    check(nc_inq_type(file_, type, nullptr, &bytes));
    return static_cast<int>(bytes);
  }

  /// Where each variable's values begin. The library has checked the header, but does not tell.
  [[nodiscard]] std::vector<std::int64_t> beginnings(const File& file) const {
    std::int64_t at = 3;
    const auto number = [&](int bytes) {
      std::array<std::byte, 8> stored{};
      double value = 0;
      file.read(std::exchange(at, at + bytes), std::span(stored).first(bytes));
      decode_samples({'u', bytes, true}, std::span(stored).first(bytes), {&value, 1});
      return std::llround(value);
    };
    const auto version = number(1);
    const int count_bytes = version == 5 ? 8 : 4;
    const auto skip_array = [&](int item_bytes) {
      const auto count = number(count_bytes);
      at += (count * item_bytes + 3) / 4 * 4;
    };
    const auto for_each_named = [&](const auto& read_the_rest) {
      at += 4;  // The list's tag.
      for (auto count = number(count_bytes); count > 0; --count) {
        skip_array(1);
        read_the_rest();
      }
    };
    const auto skip_attribute = [&] { skip_array(bytes_of(static_cast<nc_type>(number(4)))); };

    at += count_bytes;  // The count of records.
    for_each_named([&] { at += count_bytes; });
    for_each_named(skip_attribute);
    std::vector<std::int64_t> found;
    for_each_named([&] {
      skip_array(count_bytes);
      for_each_named(skip_attribute);
      at += 4 + count_bytes;  // Its type and size.
      found.push_back(number(version == 1 ? 4 : 8));
    });
    return found;
  }

  /// The library gives zeros for what lies past the end.
  void refuse_cut(const std::vector<Variable>& variables) const {
    const auto file = File::open(model_.path);
    int unlimited = -1;
    check(nc_inq_unlimdim(file_, &unlimited));
    // A record has one slab of each variable along the unlimited dimension, padded unless it is
    // the only one.
    std::vector<double> ends;
    std::vector<double> slabs;
    double records = 0;
    double end_of_first_record = 0;
    for (int id = 0; const auto begin : beginnings(file)) {
      const auto& shape = variables.at(id).shape;
      const bool in_records = !shape.empty() && dimensions_of(id).front() == unlimited;
      const double bytes = std::accumulate(shape.begin() + (in_records ? 1 : 0), shape.end(),
                                           1.0 * variables[id++].type.bytes, std::multiplies());
      if (in_records) {
        records = static_cast<double>(shape.front());
        slabs.push_back(bytes);
        end_of_first_record = std::max(end_of_first_record, begin + bytes);
      } else {
        ends.push_back(begin + bytes);
      }
    }
    double record_bytes = 0;
    for (const double slab : slabs)
      record_bytes += slabs.size() == 1 ? slab : 4 * std::ceil(slab / 4);
    ends.push_back(records > 0 ? end_of_first_record + (records - 1) * record_bytes : 0);
    if (file.size() < std::ranges::max(ends))
      throw bad_input("{} is cut off", model_.path.string());
  }

  void read_attributes(int id, Variable& result) const {
    for (const auto& [name, type, length] : attributes_of(id)) {
      if (type == NC_CHAR) {
        std::vector<char> text(length + 1);
        check(nc_get_att_text(file_, id, name.c_str(), text.data()));
        result.texts[name] = text.data();
      } else {
        auto& numbers = result.numbers[name] = std::vector<double>(length);
        check(nc_get_att_double(file_, id, name.c_str(), numbers.data()));
      }
    }
  }

  [[nodiscard]] Variable variable(int id) const {
    nc_type stored = NC_NAT;
    check(nc_inq_vartype(file_, id, &stored));
    const bool real = stored == NC_FLOAT || stored == NC_DOUBLE;
    const bool is_signed = stored <= NC_INT || stored == NC_INT64;
    Variable result{.path = name_from(nc_inq_varname, id),
                    .type = {real ? 'f' : (is_signed ? 'i' : 'u'), bytes_of(stored)}};
    result.id = result.path;
    for (const int dimension : dimensions_of(id)) {
      std::size_t length = 0;
      check(nc_inq_dimlen(file_, dimension, &length));
      result.shape.push_back(static_cast<std::int64_t>(length));
      const auto name = name_from(nc_inq_dimname, dimension);
      result.dimensions.push_back({name, {name}});
    }
    read_attributes(id, result);
    if (!result.numbers.contains("_FillValue")) result.fill = default_fill(result.type);
    if (stored == NC_CHAR) return result;
    result.read = [this, id](const Box& box) {
      const std::vector<std::size_t> origin(box.origin.begin(), box.origin.end());
      const std::vector<std::size_t> extent(box.extent.begin(), box.extent.end());
      std::vector<double> values(sbx::volume(box.extent));
      check(nc_get_vara_double(file_, id, origin.data(), extent.data(), values.data()));
      return values;
    };
    return result;
  }

  const FileModel& model_;
  int file_ = -1;
};

}  // namespace

std::vector<double> read_netcdf3(const FileModel& model, const Problem& problem, const Box& box) {
  return NetcdfFile(model).read(problem, box);
}

}  // namespace wave

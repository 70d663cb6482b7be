// netCDF-3. A netCDF-4 file is HDF5.
#include <netcdf.h>

#include <array>
#include <string>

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
    double data_bytes = 0;
    for (int id = 0; id < count; ++id) {
      const Variable& each = contents.variables.emplace_back(variable(id));
      double bytes = each.type.bytes;
      for (const auto n : each.shape) bytes *= n;
      data_bytes += bytes;
    }
    contents.variables.push_back(contents.file);
    // The library gives zeros for what lies past the end.
    if (File::open(model_.path).size() < least_header_bytes(count) + data_bytes) {
      throw bad_input("{} is cut off", model_.path.string());
    }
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

  /// Exact for the classic format, whose counts and offsets take 4 bytes. The others take more.
  [[nodiscard]] double least_header_bytes(int variables) const {
    const auto counted = [](std::size_t bytes) { return 4 + (bytes + 3) / 4 * 4; };
    int dimensions = 0;
    check(nc_inq_ndims(file_, &dimensions));
    std::size_t bytes = 24;
    for (int id = 0; id < dimensions; ++id)
      bytes += counted(name_from(nc_inq_dimname, id).size()) + 4;
    for (int id = NC_GLOBAL; id < variables; ++id) {
      bytes += 8;
      for (const auto& [name, type, length] : attributes_of(id)) {
        bytes += counted(name.size()) + 4 + counted(length * bytes_of(type));
      }
      if (id == NC_GLOBAL) continue;
      bytes += counted(name_from(nc_inq_varname, id).size()) + 4 * dimensions_of(id).size() + 16;
    }
    return static_cast<double>(bytes);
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

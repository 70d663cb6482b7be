#include "xdmf.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

namespace sbx::cli {
namespace {

/// As XML's text or the value of its attribute. What XML cannot hold is replaced.
std::string escaped(const std::string& raw) {
  using nlohmann::json;
  const std::string utf8 =
      json::parse(json(raw).dump(-1, ' ', false, json::error_handler_t::replace));
  std::string text;
  for (const char each : utf8) {
    if (std::string_view("&<>\"'").find(each) != std::string_view::npos) {
      text += fmt::format("&#{};", int{each});
    } else {
      text += static_cast<unsigned char>(each) < ' ' ? '?' : each;
    }
  }
  return text;
}

std::vector<double> reals_of(const Coordinate& coordinate) {
  return std::visit([](const auto& all) { return std::vector<double>(all.begin(), all.end()); },
                    coordinate.values);
}

std::string mesh_of(const Labels& labels, const Geometry& geometry, const std::string& nodes) {
  std::array<double, 3> origin{};
  std::array<double, 3> spacing{1, 1, 1};
  for (int i = 0; labels.array.grid == geometry.grid && i < 3; ++i) {
    origin[i] = geometry.origin_m[labels.order[i]];
    spacing[i] = geometry.spacing_m[labels.order[i]];
  }
  return fmt::format(R"(    <Topology TopologyType="3DCoRectMesh" Dimensions="{}"/>
    <Geometry GeometryType="ORIGIN_DXDYDZ">
     <DataItem Dimensions="3" NumberType="Float" Precision="8" Format="XML">{}</DataItem>
     <DataItem Dimensions="3" NumberType="Float" Precision="8" Format="XML">{}</DataItem>
    </Geometry>
)",
                     nodes, fmt::join(origin, " "), fmt::join(spacing, " "));
}

}  // namespace

std::string xdmf_of(const Labels& labels, const Geometry& geometry, const std::string& hdf5_name) {
  const auto shape = labels.shape();
  const bool has_frames = shape.size() == 4;
  const auto nodes = fmt::format("{}", fmt::join(std::span(shape).last(3), " "));
  const auto name = escaped(labels.array.name);
  // ParaView's newer reader takes no HyperSlab.
  const auto values_of = [&](std::size_t frame) {
    return fmt::format(
        R"(<DataItem Dimensions="{}" NumberType="Float" Precision="{}" Format="HDF">{}:/{}</DataItem>)",
        nodes, labels.array.value_bytes, escaped(hdf5_name),
        has_frames ? fmt::format("frames/{}", frame) : kXdmfDataset);
  };
  const Axis& instants = has_frames ? labels.axes[0] : labels.instant;
  const std::vector<double> times = instants.empty() ? std::vector{0.0} : reals_of(instants[0]);
  std::vector<std::size_t> frames(times.size());
  std::iota(frames.begin(), frames.end(), 0);
  std::ranges::sort(frames, {}, [&](std::size_t frame) { return times[frame]; });

  std::string text = R"(<?xml version="1.0" encoding="UTF-8"?>
<Xdmf Version="2.0">
 <Domain>
  <Grid Name="frames" GridType="Collection" CollectionType="Temporal">
)";
  for (const std::size_t frame : frames) {
    text +=
        fmt::format(R"(   <Grid Name="frame {}" GridType="Uniform">
    <Time Value="{}"/>
{}    <Attribute Name="{}" AttributeType="Scalar" Center="Node">
     {}
    </Attribute>
   </Grid>
)",
                    frame, times[frame], mesh_of(labels, geometry, nodes), name, values_of(frame));
  }
  return text + "  </Grid>\n </Domain>\n</Xdmf>\n";
}

}  // namespace sbx::cli

// Where an HDF5 dataset's values really lie, and whether they are all there.
#pragma once

#include <H5Cpp.h>

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "model/model.hpp"

namespace wave {

using Place = std::pair<std::string, std::filesystem::path>;  ///< A file, and a path in it.

/// The model's file, or one that it refers to.
H5::H5File open_file(const std::filesystem::path& path);
bool has(const H5::H5File& file, const std::string& path, H5G_obj_t kind);
/// Tells the model of each file that holds values of the dataset.
void note_files(const FileModel& model, const H5::DataSet& dataset, int depth = 0);

/// `path` in the model's file, and then each place that a link leads to. Refuses a broken link.
std::vector<Place> links_to(const FileModel& model, const std::filesystem::path& path);

/// HDF5 gives the fill value and no error for what a dataset lacks: a chunk, or a source of a
/// virtual one. Adds the sources to `sources`.
void refuse_holes(const FileModel& model, const H5::DataSet& dataset, std::vector<Place>& sources,
                  int depth = 0);

}  // namespace wave

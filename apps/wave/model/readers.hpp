// One reader for each kind of model. They return the values in `box`, dense and unchecked.
#pragma once

#include <vector>

#include "model/model.hpp"

namespace wave {

std::vector<double> evaluate(const LayeredModel& model, const Problem& problem, const Box& box);
std::vector<double> evaluate(const RandomModel& model, const Problem& problem, const Box& box);
std::vector<double> evaluate(const BasinModel& model, const Problem& problem, const Box& box);

std::vector<double> read_npy(const FileModel& model, const Problem& problem, const Box& box);
std::vector<double> read_raw(const FileModel& model, const Problem& problem, const Box& box);
std::vector<double> read_segy(const FileModel& model, const Problem& problem, const Box& box);
std::vector<double> read_hdf5(const FileModel& model, const Problem& problem, const Box& box);
std::vector<double> read_netcdf3(const FileModel& model, const Problem& problem, const Box& box);

}  // namespace wave

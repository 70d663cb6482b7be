// The fields of SEG-Y's headers, up to revision 2.1.
#pragma once

#include "model/npy.hpp"

namespace wave::segy {

constexpr int kTextBytes = 3200;
constexpr int kFileHeaderBytes = 3600;
constexpr int kTraceHeaderBytes = 240;

struct Field {
  int byte = 0;  ///< From 1, as the standard counts.
  SampleType type{'i', 4};
};

// In the file's header.
constexpr Field kEnsembleTraces{3213, {'i', 2}};
constexpr Field kInterval{3217, {'u', 2}};
constexpr Field kSamples{3221, {'u', 2}};
constexpr Field kFormat{3225, {'u', 2}};
constexpr Field kSorting{3229, {'i', 2}};
constexpr Field kLengthUnit{3255, {'i', 2}};
constexpr Field kRevision{3501, {'u', 1}};
constexpr Field kMinorRevision{3502, {'u', 1}};
constexpr Field kFixedLength{3503, {'i', 2}};
constexpr Field kExtendedTexts{3505, {'i', 2}};

// There too, from revision 2. Each is 0 where it does not apply.
constexpr Field kExtendedSamples{3269, {'u', 4}};
constexpr Field kExtendedInterval{3273, {'f', 8}};
constexpr Field kAdditionalHeaders{3507, {'u', 4}};
constexpr Field kFirstTraceOffset{3521, {'u', 8}};
constexpr Field kTrailerTexts{3529};

// In a trace's header.
constexpr Field kPlaceInLine{1};
constexpr Field kPlaceInFile{5};
constexpr Field kRecord{9};
constexpr Field kPlaceInRecord{13};
constexpr Field kSourcePoint{17};
constexpr Field kTraceKind{29, {'i', 2}};
constexpr Field kOffset{37};
constexpr Field kReceiverElevation{41};
constexpr Field kSourceDepth{49};
constexpr Field kElevationScalar{69, {'i', 2}};
constexpr Field kCoordinateScalar{71, {'i', 2}};
constexpr Field kSourceX{73};
constexpr Field kSourceY{77};
constexpr Field kReceiverX{81};
constexpr Field kReceiverY{85};
constexpr Field kCoordinateUnit{89, {'i', 2}};
constexpr Field kDelay{109, {'i', 2}};
constexpr Field kTraceSamples{115, {'u', 2}};
constexpr Field kTraceInterval{117, {'u', 2}};
constexpr Field kWeightExponent{169, {'i', 2}};
constexpr Field kMidpointX{181};
constexpr Field kMidpointY{185};
constexpr Field kInline{189};
constexpr Field kCrossline{193};

// There too, from revision 1.
constexpr Field kSampleUnit{203, {'i', 2}};
constexpr Field kTransductionMantissa{205};
constexpr Field kTransductionExponent{209, {'i', 2}};
constexpr Field kTransductionUnit{211, {'i', 2}};
constexpr int kMetresPerSecond = 6;  ///< As the code of a unit.

}  // namespace wave::segy

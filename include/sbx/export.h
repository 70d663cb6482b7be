/* libsbx exports only what is marked. */
#ifndef SBX_EXPORT_H
#define SBX_EXPORT_H

#define SBX_EXPORT __attribute__((visibility("default")))
/* For a private class inside an exported one. */
#define SBX_HIDDEN __attribute__((visibility("hidden")))

#endif

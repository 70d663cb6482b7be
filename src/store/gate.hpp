// The folder that every change to a store passes through: ROOT/drafts/INCARNATION.
//
// A file enters the store by a rename out of it, and leaves by a rename into it. A successor
// removes it. Renaming it would not do: an NFS client reaches a renamed folder through its cached
// handle, whereas the server refuses the handle of one that is gone.
#pragma once

#include "store/file_system.hpp"
#include "store/format/names.hpp"

namespace sbx::checkpoint {

class Gate {
 public:
  Gate(FileSystem& files, const Path& root, const Incarnation& self);

  /// Removes the gates of all earlier incarnations, and makes this one's. It must not be used
  /// unless the store is still this incarnation's afterwards: a successor may have missed it.
  /// Returns false if the disk is too full for it.
  bool open() const;
  bool is_open() const;
  /// Removes this one's.
  void close() const { close(own_); }

  Path path_of(const std::string& name) const { return own_ / name; }
  /// Deletes a file of the store, unless this gate has been removed.
  void delete_through(const Path& file) const;
  /// Deletes a file that is in a gate. It is no error if it is gone.
  void discard(const Path& file) const;

 private:
  void close(const Path& gate) const;

  FileSystem* files_;
  Incarnation self_;
  Path parent_;
  Path own_;
};

}  // namespace sbx::checkpoint

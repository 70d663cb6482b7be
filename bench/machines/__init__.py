"""Records a run of sbx-wave on separate machines, and reads the records."""

# A script took logs and manifests for raw state

Script: `finished_shots_leave_raw_state`. The bug is mended: no raw copy of a shot's initial state stays in the stores.
The script still failed, since it counted the 1.0 MB of twenty shots' manifests, logs and small arrays of the comparison.
Its replacement counts every file but manifests, rosters, logs, the last step's pieces and other pieces of up to 16 kB. It fails on 0.3, and passes now. A model that did not write it read it, and agreed.

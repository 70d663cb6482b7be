# Other users of a host

A model that tested 0.7 had another local user overwrite a file in the owner's closed home, append to one, and export a run's traces. Each time sbx used a path that the other user could take or read.

## The launcher's folder

It lies in /dev/shm, where anyone can see its name. That name is free on every other host of a supervised job, and on the first host once logind has cleaned up. A dozen places opened files below it by path.

| Option | Verdict |
| --- | --- |
| Check the folder once, as a rank loads | A cleaning can come at any later time, and the name is then free again |
| Hold one descriptor for the process's life | Safe, but a program that closes all descriptors would send sbx's writes to whatever takes the number |
| A name that nobody can guess | `ls /dev/shm` shows it, and so does the log |
| Open the folder for each use, check it, and go through `/proc/self/fd` | Chosen, as `base::PrivatePath`. It costs four system calls for each use, and no use is in a step |

The check is that the folder is this user's, that others cannot write in it, and that the kernel's own name for it is the one that was asked for. The last rules out a link to some other folder of the owner's, such as a home, which a node would have emptied.
Ranks get such paths from `pulse/job_files.hpp` alone. A rank whose folder fails the check acts as on any host with no folder. A node whose name was taken makes a new folder, which begins with the old name so that its janitor finds it.

The socket by which ranks read other members' stores was a file in that folder, and was lost with it. It is now abstract, like that for pages, and both ends check the user.

Open MPI opens its own files there by path, in the moments after a node has made or checked the folder.

## Stores

`SBX_STORE` or `--store`, and the folders that sbx makes in it, have mode 0700. Closing the folders above it too locked a group's second user out. Stores in the output folder, and archives, keep the umask, since the user chose who may read results there and colleagues export from them.

| Option | Verdict |
| --- | --- |
| `chmod` a store that exists | A job of root's with `SBX_STORE=/mnt` would close that to everyone. The new folders inside it are closed instead, and they have all the values |
| Refuse any folder on the way that another user owns | That is every project folder |
| Reach the whole store by descriptor | Paths are also the stores' names in notes, links and messages, in some 40 files |
| Refuse what another user could have planted | Chosen. That is an entry in a folder where anyone may write, which belongs to a third user and is shared with no group of ours |

A second model broke the first form of that rule twice: at a site where all users have one group, and in a user namespace, where root and every stranger have one id. So below such a shared entry the store itself must be ours.
What is left is that the entry's owner can swap the store for another during a job. Logs are never opened through another user's link, and pieces are always new files, so that destroys no other file of the owner's.
If the store itself is a folder where anyone may write, the rule holds for sbx's entries in it.
The check runs before anything is read, and again once the store exists, after which nobody else can take its name.

The stores that 0.7 made stay as open as they were, until their checkpoints are replaced.

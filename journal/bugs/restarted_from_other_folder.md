# A node that is started from another folder does not rejoin

A model that tested 0.4 found it. Script: `restarted_from_other_folder`.

Two of three nodes were started again with the same command, from another current folder. They did not rejoin, and the survivor ended with 70.
The refusal is meant: a relative path in the program, or in its input, would name another file, and the launcher cannot know that there is none. The manual did not state the rule, and now does. The code is unchanged.

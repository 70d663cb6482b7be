# A cleaning took a node's socket, and another user could hold a second

**Found by** a model tester. After /dev/shm was cleaned, teams on other machines could not fetch their checkpoints (`cleaned_shm_cuts_teams_off_their_checkpoints`). Another user's connections kept a node from sending heartbeats (`other_user_silences_nodes_by_the_page_socket`).

**Causes.** The first socket was a file in the cleaned folder. The second's loop accepted until its queue was empty.

**Fixes.** The first is abstract now, and checks the user. The loop takes one queue's length in a turn.

**Tests.** `test_the_stores_socket_outlasts_the_folder`. The bound on the loop is shown only by its script, since a test would have to race the node.

# A lone agent made its copy of a folder the store

A model that wrote none of the code ranked this known issue among those that can harm data.

- **How it showed.** With its peers down, an agent started on a fresh copy of the folder. It won the vote alone, and the peers were locked out when they came back.
- **Cause.** A vote counted only agents that were alive.
- **Fix.** A winner needs a voter that has been at work, or most of the agents that the cluster knows, or a voter whose state folder remembers this very folder by its inodes. The first vote after `init` needs none, as an operator has just chosen.
- **What lost.** A majority alone would stop the last agent of a cluster from restarting. A list of the last vote's winners shrinks to the lone agent itself. A file's change time is altered by `chmod`, and NFS has no birth time.
- **Limit.** A snapshot of the whole volume keeps its inodes, and passes for the folder if it has the newest token.
- **Test.** `FolderProofTest.aLoneAgentDoesNotMakeACopyTheStore`, which was an expected failure, and the three before it.

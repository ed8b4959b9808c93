# How hosts know that they share a store

An address leaves out the Azure account and what is mounted, so it can lead two hosts to two stores.

| Store | Proof |
|---|---|
| The cluster's bucket or container | The id that `init` noted. Agents drop it if they see the store emptied, or if all of them miss it. On Azure, one of them must have seen it before |
| The cluster's folder | A token, as a copy has the id too. Agents vote on the next every 20 s, when one starts, and before a command changes the store |
| `--from` | Landmarks in the address: the id, or a copy's fence, and the leading group's log |

In a vote, agents that have had an earlier winner count first, then all agents, and then the log's holder. It ends when all have voted, 5 s after the last vote if one token has a majority, or else 30 s after it.
While an agent of an earlier release is at work, that one replaces the token and nobody votes.

| Not chosen | Why |
|---|---|
| The account in the address | It does nothing for folders or profiles |
| An id in each request | Builds, standbys and compaction each open the source, and each could forget the check |
| A folder's inode number | It differs between hosts on some mounts, and a filer's replica keeps it |

On a folder each agent pays two small reads of the control table and a listing, twice a second. On a bucket it pays one listing a minute.

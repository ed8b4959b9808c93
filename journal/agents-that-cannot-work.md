# An agent proves itself, and attempts are counted

## Problem

Every exception but `Failure` was taken to be passing, and nothing counted the tries. With a missing temporary folder a
restore reached token 15 with writes blocked. With a wrong secret, or a `noexec` /tmp, agents were shown as healthy. In
each case `status` said that nothing needed attention.

## Counting attempts

| What counts as progress | Verdict |
|---|---|
| An attempt that lasts long | A disk that fills ten minutes into every attempt would loop for ever. Used only for the log and compaction, which have no end |
| Any change to what the lease has saved | A backup's leader saves a new time in every attempt |
| More bytes done than any earlier attempt, or the job's own word | Chosen |

The count is in the lease, so it survives takeovers, and whoever claims an expired lease adds one, so crashes count. The
next holder decides before it runs, which is one place for errors, stalls and crashes. It takes five attempts and 2 minutes:
attempts alone would fail a backup in one election, and time alone would fail it for one long stall.

A hang in one thread was hidden by any other that waited. Watching every thread that ever reports progress cannot tell an idle
pool thread from a hung one, so a job names the tasks to watch, and threads that a task starts count for it. Their limit
is 6 minutes, not 9 s, because they queue for the heap and list whole folders.

## Proving

The agent uses each thing, and does not inspect it. The store's trial is one small write and delete a minute; for 147 agents
that is 6 million writes a month beside the log's 185 million. Running jobs are not stopped by a failed trial, as they
meet the fault by themselves. We guessed that a store outage would
then cost each agent one attempt, and not use up a backup's five. `StoreOutageIT` showed otherwise, so a backup that has met an
outage is given 30 minutes. The watch for lost groups tries the store before it blames a group's agents, for the same reason.

Unpacking zstd into the state folder would only have moved the `noexec` problem, and commands have no such folder. The build
now unpacks the library beside the jar.

## Members

An index-less member's catalog has no secondary indexes, so its copy restored without them. A table of jobs against settings
would let it keep the log, but then "some agent can work" would no longer mean that a backup can finish, and the watch for lost groups
would need a second signal. So a delayed or index-less member gets no job at all.

An arbiter was counted as a reachable member, so a primary that could commit nothing looked well, and its log holder kept the chain moving.
Counting only the members that acknowledge writes makes its agents stand back, and the existing watch then fails the backup.

## Newer releases

Refusing any record with an unknown field needs no discipline, but would make every added field a break. A `leastWriter`
number is raised only when something must not be lost. The ledger's covers the whole store: a newer agent raises it before it
claims a lease, so an older one either sees it after its own claim or is fenced by the newer token.

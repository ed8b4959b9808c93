# A lease expires only while the config group commits

## Problem

`HeadroomIT` runs 1,002 agents' coordination against one real config group. A step-down and a killed primary cost no takeover. A
frozen primary (SIGSTOP) cost 611 of 1,002 leases. With 102 agents the same test had shown none. All runs were on a 32-core machine
with a load average of 60 to 150.

## First guess, mostly wrong

A renewal can wait 5 s on the frozen server and then rested 2 s, which is longer than the 6 s of grace. Trying again at once closes that
hole, and we kept it. The next run still had 409 takeovers.

## Cause

The servers' logs of that run showed it. The new primary took writes from 15:28:50.6, but the only other member kept the frozen one as
its sync source until 15:29:00.0. For those 9 s the primary answered majority reads at once and committed nothing: renewals took 4 to 5 s
and timed out. Each agent counted its quick reads as contact, so its grace ran out while every lease it could see grew old.

## Options

| Option | Result |
|---|---|
| Renew again at once | 409 takeovers |
| A longer grace | Not built. It must outlast a stall of unknown length, and delays every real takeover after an election |
| Compare the read's `operationTime` with the clock | Not built. A quiet group looks stalled too |
| On seeing an expired lease, send a majority write that matches no row, and restart the grace if it is slow | 0 takeovers, in one run |

We chose the last. It costs nothing while leases are healthy.

## Idle load

The first count was 4.6 commands a second for each agent. Most of that was the secondaries' fetches and reports, several for every
majority write. Counted apart, agents sent 0.77. A heartbeat read its row before writing it, and remembering the row made that 0.69.

## Every rule of a lease

| Rule | Value |
|---|---|
| A holder renews every | 2 s |
| A lease expires, on the database's clock, after | 7 s |
| A holder that makes no progress gives up after | 9 s, doubling with each holder that stalls in a row |
| After the config group was unreachable or slow to commit, expired leases are left alone for | 6 s |
| Order of claiming | Fresh secondaries first, the primary 0.4 s later. For a shard's part of a restore, the other way round. The log's holder waits 0.2 s more |
| An agent stands back while | It fails [its checks](../docs/monitoring.md#what-an-agent-checks), or its member is down, syncing, rolling back, without a majority, 3 s behind its peers, [delayed or without indexes](../docs/deploy.md#members-that-differ) |
| One of a job's parallel tasks may be silent for | 6 minutes, whatever the others do |
| An operation fails after | [Five attempts without progress](../docs/monitoring.md#what-an-agent-checks). While a leader waits, the shards' progress is its own |

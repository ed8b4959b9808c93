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

# Every command, against 0.2.1

**Problem.** Each feature was timed alone, so a command could have become slower unnoticed.

**Method.** `scripts/bench-commands`, with commit 31118b15 against 043c5a38, each with its own agents and store. A run starts a sandbox of two shards of one member on 8 cores, with its files in memory, seeds it, and gives the commands in this order.
Five seconds of `lab load --rate 2000` precede the hourly backup. The damage is an update of the shipments whose `depot` is 7 modulo 100. `lab compare` passed after the undo and each restore.
The versions ran side by side on a machine of 32 cores, and changed places each time. The runs of 20 MB had its other half, and after them the store of [another benchmark](index-kinds.md) was generated there.

| Seconds | 20 MB | 0.2.1 | 1 GB | 0.2.1 |
|---|---|---|---|---|
| `init` | 1.97, 2.34, 1.67 | 2.30, 1.76, 1.62 | 1.72, 1.86, 1.74 | 1.91, 1.78, 1.60 |
| `backup --full` | 2.95, 3.55, 3.16 | 3.51, 3.15, 4.16 | 5.38, 5.77, 5.40 | 5.68, 4.68, 5.31 |
| `backup` | 1.66, 1.24, 1.17 | 1.37, 1.12, 1.26 | 1.36, 1.30, 1.11 | 1.26, 1.14, 1.37 |
| `help` | 0.78, 0.75, 0.71 | 0.69, 0.69, 0.78 | 1.44, 0.95, 0.66 | 0.82, 0.61, 0.63 |
| `status` | 0.78, 0.74, 0.66 | 0.85, 0.82, 0.96 | 1.38, 0.90, 0.70 | 1.05, 0.77, 0.82 |
| `list` | 0.79, 0.67, 0.61 | 0.78, 0.68, 0.85 | 1.25, 0.83, 0.62 | 0.82, 0.72, 0.82 |
| `events` | 0.48, 0.48, 0.46 | 0.55, 0.49, 0.58 | 0.94, 0.65, 0.45 | 0.67, 0.61, 0.71 |
| `doctor` | 1.31, 1.33, 1.18 | 1.37, 1.11, 1.33 | 1.55, 1.43, 1.14 | 1.42, 1.16, 1.42 |
| `verify` | 2.09, 2.14, 1.92 | 2.28, 2.19, 2.31 | 8.17, 9.01, 7.37 | 7.84, 7.28, 7.17 |
| `verify --store-only` | 1.46, 1.50, 1.57 | 2.07, 1.96, 1.63 | 3.51, 3.65, 3.45 | 4.11, 3.30, 3.35 |
| `roles --print` | 0.47, 0.47, 0.44 | 0.47, 0.52, 0.42 | 0.46, 0.57, 0.53 | 0.55, 0.42, 0.50 |
| `get` | 0.92, 0.89, 0.85 | 1.03, 1.05, 1.11 | 1.34, 0.96, 0.79 | 1.16, 0.90, 1.15 |
| `history` | 0.96, 1.08, 1.09 | 1.33, 1.35, 1.37 | 1.60, 1.15, 0.93 | 1.46, 1.33, 1.33 |
| `changes` | 0.89, 0.98, 0.94 | 1.22, 1.25, 1.22 | 1.35, 1.02, 0.93 | 1.27, 1.02, 1.07 |
| `diff` | 2.27, 1.79, 2.01 | 2.11, 1.64, 1.83 | 3.37, 2.73, 2.32 | 2.49, 2.12, 2.07 |
| `find` | 1.61, 1.73, 2.94 | 1.90, 1.58, 2.01 | 5.03, 5.96, 5.09 | 5.14, 3.82, 4.33 |
| `export` | 1.79, 1.55, 1.74 | 1.88, 1.55, 1.96 | 2.80, 2.90, 2.77 | 3.27, 2.78, 2.94 |
| `copy` | 2.03, 2.09, 1.92 | 2.01, 1.72, 1.87 | 2.63, 2.57, 2.15 | 2.56, 2.09, 2.30 |
| `copy`, again | 2.07, 1.98, 1.81 | 1.78, 1.80, 2.01 | 1.81, 1.81, 1.59 | 1.87, 1.37, 1.89 |
| `changes --bad` | 1.42, 1.38, 1.42 | 1.72, 1.53, 1.49 | 3.90, 3.40, 2.78 | 3.36, 3.03, 3.53 |
| `undo`, mistyped | 1.44, 1.61, 1.31 | 1.86, 1.46, 1.61 | 1.59, 1.43, 1.30 | 1.65, 1.60, 1.73 |
| `undo --dry-run` | 2.09, 2.18, 1.72 | 2.44, 2.07, 2.10 | 3.29, 3.16, 2.77 | 2.87, 2.94, 3.19 |
| `undo` | 3.45, 4.23, 3.62 | 4.20, 4.36, 3.49 | 7.93, 8.48, 6.61 | 7.97, 6.76, 6.58 |
| `conflicts` | 0.71, 0.78, 0.88 | 0.85, 0.65, 0.71 | 0.67, 0.66, 0.57 | 0.89, 0.71, 0.70 |
| `restore --dry-run` | 1.51, 1.70, 2.71 | 2.13, 2.00, 1.78 | 2.61, 1.77, 1.75 | 2.07, 1.76, 2.22 |
| `restore --method rewind` | 3.68, 4.21, 3.85 | 4.43, 4.12, 3.69 | 7.50, 7.04, 5.61 | 6.93, 5.94, 8.14 |
| `restore --method load` | 3.16, 3.68, 3.40 | 3.94, 3.43, 3.22 | 14.82, 15.27, 13.09 | 14.91, 12.99, 14.54 |
| `restore --method files` | 6.55, 7.41, 7.54 | 7.70, 7.58, 7.14 | 8.03, 8.21, 8.50 | 8.77, 8.98, 10.06 |
| `resume-ttl` | 0.63, 0.71, 0.82 | 0.88, 0.81, 0.78 | 0.64, 0.73, 0.70 | 0.84, 1.03, 0.69 |
| `wait` | 0.62, 0.67, 0.69 | 0.70, 0.66, 0.67 | 0.56, 0.59, 0.57 | 0.65, 0.62, 0.61 |
| `forget` | 3.90, 5.60, 5.52 | 3.66, 4.36, 3.60 | 3.93, 5.33, 3.86 | 4.88, 4.88, 4.81 |
| `withdraw` | 1.60, 1.46, 1.59 | 1.43, 2.03, 1.63 | 1.21, 1.62, 1.34 | 1.92, 1.47, 1.58 |
| `delete` | 2.01, 1.94, 1.79 | 2.96, 1.95, 1.90 | 1.76, 2.11, 2.00 | 2.30, 2.24, 2.39 |
| `prune` | 2.25, 2.41, 2.27 | 2.53, 2.56, 2.21 | 2.30, 2.49, 2.59 | 2.74, 2.38, 2.75 |

`cancel`, `accept-dirty`, `key`, `uninstall` and the commands that 0.2.1 lacks were not timed.

**Slower.** No command was slower in all three runs than 0.2.1's slowest. These medians are over a tenth higher: with 1 GB `help` (51%), `diff` (29%), `find` (18%), `undo` (17%), `verify` and `copy` (12%); with 20 MB `forget` (51%) and `init` (12%).
None was profiled. `help` reads no store, so it shows how noisy the runs are, and `forget` was a fifth faster with 1 GB.
The five that read 1 GB all [compile later](start-up-and-memory.md#halving-a-short-commands-processor-time) now. That is a guess at their cause, which `CUTLINE_JAVA_OPTS=-XX:CompileThresholdScaling=1` would test.

**Processor time** of the command itself, as the median in core-seconds. The goal was half, and all three miss it.

| | 20 MB | 0.2.1 | 1 GB | 0.2.1 |
|---|---|---|---|---|
| `status` | 1.67 | 2.21 | 1.90 | 2.16 |
| `restore --dry-run` | 3.61 | 4.11 | 3.67 | 4.26 |
| `undo`, mistyped | 2.73 | 4.76 | 2.75 | 5.06 |

# A cold build, and the cipher

## Problem

A build of under 5 GB of disk ran with the quick compiler alone, as the optimising one [cost 10 core-s](recovery-time.md#fresh-memory-is-slow). But only optimised code uses the processor's AES instructions.
A model that wrote none of the code found that a build of 2.1 GB then took 94 to 110 core-s over TLS, and 34 without. Every cloud uses TLS.

## Options

Each row is one cold build of 2 GB in a base and 68 layers, with a heap of 760 MB and eight threads. The machine was busy, so the figures are core-s, and `perf` split them.
Snappy and zstd took 9.8 to 10.4 core-s in every run, which shows that the rows can be compared.

| Compilers | In all | Java code | Compiling | In all, over TLS |
|---|---|---|---|---|
| Only the quick one, as before | 35.0, 36.7, 36.8 | 16.1 | 2.1 | 94 to 110, from that report |
| Both, as they come | 41.2, 40.9 | 13.6 | 9.6 | 49.5 |
| Both, and the optimising one only for code that is 20 times as hot | 51.0 | | | |
| The optimising one barred from all but the cipher, by a directives file | 50.7, 50.8 | 28.1 | 3.5 | 56.0 |
| **Both, with little inlining** | **37.4** | 13.9 | 5.3 | |
| The same, and fewer passes over loops | 38.3, 36.8 | 14.8 | 5.3 | 43.4 |

So two limits on inlining bring the optimising compiler down to the price of the quick one, and no build has to know whether it will meet a cipher.

I expected the directives file to win: the quick compiler for everything, and the optimising one for the cipher. The barred code ran at nearly half the speed, probably because it keeps its profiling counters.

## The agent had the same cliff

An agent optimises only code that is 20 times as hot as usual, and so do commands such as `verify`, at 10 times. The cipher is called once for each record of 16 KB, so it took over a gigabyte to get there.
`bin/cutline` now lowers the thresholds for the cipher's package alone. Decrypting 2.1 GB in records of 16 KB, with an agent's options, went from 14.7 core-s to 1.6.
In a build, whose thresholds are the usual ones, the same option gained nothing (43.4 against 43.9).

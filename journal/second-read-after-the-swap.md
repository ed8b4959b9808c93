# The second read follows the swap

**Problem.** The [fix for rotted files](bugs/built-file-rots.md) had each member read its files again in its turn. That took about 19 s at 21 GB, and computes to 13 to 24 minutes
for three members at 750 GB, which is longer than the build.

| Option | On the critical path | Verdict |
|---|---|---|
| Drop the read | Nothing | A bad block would wait until a client needs it, and then stop the server at each try |
| Read on all members at once | One read in place of three: 4 to 8 minutes, computed | Kept for files that have waited or been touched, and where a member is left behind |
| Read behind the running server | Nothing | Chosen for fresh files. Damage then costs an initial sync in place of a second build |

**Reading a file that the server changes.** The server reuses an old checkpoint's blocks, so a mismatch proves nothing by itself, and a false alarm would sync every member afresh.
`BlockCheck` goes in key order and carries on under the newest checkpoint. A block is damaged only if its checkpoint is still the newest after the read, twice, with an `fsync` between.
`SwappedFilesCheckIT` shows both verdicts on three releases.

**A wrong guess.** Large direct requests were expected to be much faster than one call for each block. On this disk they are not, as the kernel's read-ahead already filled it.
The figures are MB/s for one table of 2 GB with a cold cache, in turns, in a cold JVM, at a load average of 75 to 90 on 32 cores.

| Reader | Written as one part | Written as eight parts at once |
|---|---|---|
| One call for each block, through the page cache | 1,753, 1,690, 1,713 | 1,315, 1,180, 1,305 |
| Direct requests of up to 4 MB, one at a time | 1,068, 1,046, 1,182 | 1,256, 1,019, 1,011 |
| Four at a time | 1,494, 1,146, 1,071 | 1,148, 1,175, 1,191 |
| Sixteen at a time | | 976, 1,019, 1,035 |
| `dd bs=4M iflag=direct` | | 1,500, 1,500, 1,400 |

They stay because they leave the server's page cache alone. A volume that limits requests was not tried. All the gain comes from when the read happens.

# The self-check's period

**Problem.** A pass began a minute after the last, at 256 KiB/s or more. A store of 200 MB was read at 0.86 MB/s for ever. These figures are computed, for the sizing example's 56 TB.

| Option | A month | Outcome |
|---|---|---|
| Three passes within the retention | 730 TB, and kept backups as often | Before |
| Remember when each manifest was read | 243 TB | Rejected: kilobytes more in a lease that is renewed every few seconds |
| Read each object on the anniversaries of its data | 243 TB | Rejected: a layer that is merged late misses its first turn, and "all before this time has been read" stops being true |
| A pass every three quarters of the period, paced for an eighth | 325 TB | Chosen. It saves no new progress, and a pass may take twice its pace and still keep the promise |

Kept backups do go by anniversaries, 90 days apart, as they never change. Damage in a large store is now found within 7 days, where it was within 4.7.
A small store is read at a trickle, so that a trial still finds a flipped bit within minutes. The listings and the comparisons with the cluster are unchanged.

# A small clock error, or one that all servers share, shifts the times of day

Found by a model that wrote none of the code.

- **How it showed.** By reading. `--time 14:03:07` means the cluster time of that second, and cluster time is taken from the servers' clocks.
- **Cause.** `ClockWatch` compares each entry's cluster time with its wall time, and allows 5 s. Where all clocks are off alike, the two agree.
- **Not chosen.** A smaller allowance. Servers whose clocks are kept by NTP differ a little, and each difference would refuse right times of day. The agents' clocks are no second witness, as they run on the same hosts.
- **Left.** It is open. The restored state is still of one cluster time.
- **Test.** `ClockWatchTest`, as an expected failure.

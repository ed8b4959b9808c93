# `scripts/fleet` deleted `/dev/null`

- **How it showed.** `CompressedWeekIT` found that `delete` asked its question with no terminal. Its input was `/dev/null`, which had become a regular file that held other programs' output.
- **Cause.** The gateway's nginx was given `pid /dev/null`, and nginx unlinks that file when it ends. Run as root, it removed the device. Our first guess was a change in how a terminal is recognised.
- **Fix.** The file is in the host's folder of logs. To mend a host, run `rm /dev/null && mknod -m 666 /dev/null c 1 3`.
- **Test.** `FleetScriptTest`.

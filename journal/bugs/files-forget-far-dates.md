# Queries missed far dates after a restore by files

Found by a model that wrote none of the code.

- **How it showed.** A time series with a measurement from 1900 was loaded, as it must be, and range queries still missed it after a restore that said done.
- **Cause.** A server learns of such times at the insert and keeps that in memory. The load came first and the restarts afterwards.
- **Fix.** After the loads, each group's holder asks its members what a restart would cost (`RestartLosses`), and the group is loaded if it would cost anything. That also covers a series outside the restore.
- **Test.** `FilesSparedIT`.

Loading after the restarts would have kept the other collections fast, but not helped a live series. The server's counter alone is too coarse: it includes times from 1902 to 1970, which a starting server does find.

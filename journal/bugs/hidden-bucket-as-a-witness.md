# A far time in a witness made its whole shard load

Found by a model that wrote none of the code. A series with times in 2050 and 2120 was written as files. A bucket of 2120 went into staging as a witness, and the check for what a restart would forget then refused the restart.

Such a bucket is no longer a witness. The test is `FilesSparedIT.aSeriesWithFarTimesOfBothKindsIsWritten`.

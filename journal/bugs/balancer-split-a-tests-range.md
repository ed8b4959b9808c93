# The balancer split a test's range

`ClusterAtIT` failed once in a full run, where it compares a database's ranges at every moment of its drop with those before. Only the line of the failure was kept.

The test gave a zone part of a range. The balancer splits a range at a zone's bound in its next round, which comes every 10 s and can fall between the test's first look and the drop.
120 runs of the method did not meet that. With a pause of 13 s there, it failed at the same line on all three releases. So the cause is inferred, and was not seen in the run that failed.

The zone now covers a whole range, and the test passes with that pause too. A full run's last lines now give the start of each failure's message.

# The test of a split-off member failed once

Found by a full run of the tests.

- **How it showed.** The forced reconfiguration of the removed member got `ConfigurationInProgress`.
- **Cause.** Its log shows that one peer still sent it a heartbeat every 2 s, 10 s after the removal. Each makes a removed member install the configuration anew, and the test's 10 s sleep ended inside one.
- **Fix.** The test requires that no heartbeat arrives in those 10 s. Otherwise it reconfigures the others again, which restarts their heartbeats.

Trying the command again was the first idea. But the next heartbeat would carry the forced configuration to the others.

# An agent that could not reach the journal was allowed a restore by files

Found by a model that wrote none of the code. It read the code, and made the folder's state by hand.

- **How it showed.** With the journal on a volume that the agent lacked, setting a member's files aside would leave the old log, and `mongod` aborted at each start.
- **Cause.** The inspection exempted the journal from every check.
- **Fix.** It requires a log file in that folder, and the right to write there. Otherwise the member is never stopped, and `auto` loads.
- **Test.** `DataFolderTest.aJournalOnAVolumeThatTheAgentLacksIsRefused`.

The same reader found that the manual's advice for `--start-command` cannot work under the packaged unit, and the manual now says so. The agent does not
refuse it: `systemctl start` with a polkit rule does work there, and `INVOCATION_ID` is inherited by much that is not that unit.

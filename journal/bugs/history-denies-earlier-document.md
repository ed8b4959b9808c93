# `history --since` denied that a document had ever existed

A model that wrote none of the code found this.

**How it showed.** For a document deleted before `--since`, it said that there was none "at any time kept". An operator would stop looking.

**Cause.** The message did not depend on the range that had been searched.

**Fix.** With `--since` or `--until` it speaks only of that range, and says how to search all times.

**Test.** `RecordsIT.historyShowsWritesAndRenamesButNotMigrations`.

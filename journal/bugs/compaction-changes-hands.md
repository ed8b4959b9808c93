# Compaction changed hands ten times in 16 s, and a 6 GB load failed

Two leads of a model that wrote none of the code. Both were read and not run again, and nothing was changed.

**With lost upload replies** a writer cannot know whether its upload landed. Once the store's client has given up, it must end its turn, and the successor plugs its slots. While every reply is lost each successor does the same.
That costs requests and no data, and ends with the fault.

**The load** [very likely filled its disk](../copy-speed.md#ten-times-the-data). Its message was not kept.

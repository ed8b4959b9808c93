# Why a backup cost the member several times what mongodump does

## Finding it

The guess was the walk of the `_id` index. On a lone member that costs 4.6 core-s/GB against 3.1 for a scan, whatever the batch size or read concern, and also after 300,000 updates or with 1% of the documents moved.
The excess appeared only on a secondary: 17.6 against 3.0. A third of it was snappy, and the slow-query log showed batches of 1 MB that had read 25 to 80 MB.

A secondary applies inserts on several threads, so neighbouring ids alternate between a few pages. The planner sorted its probes' record ids, trusting the cache to keep those pages.
The reads show that it does not: it seems that a full cache drops a page as soon as the reader leaves it. I did not find out how large a cache must be to avoid that.

## The choice

| Option | Verdict |
|---|---|
| Keep `_id` ranges, and pause while the cache is full | It would need polling many times a second. Not built |
| Scan storage, and prove each `_id` range by a count | A takeover stays free, but one stray document spoils a range. Not built |
| **Count every change of page, and scan storage if there are many** | Chosen: 4.1 against 3.1. The scan is marked `readOnce` |

Sorting such a collection in [stripes](stripes.md) would hand the saving to the agent. So a batch whose ids lie within three neighbouring quantiles goes straight into a run, and only strays are striped.

## The takeover

The price is that most large collections now resume as random ids do. That meant reading every copied document back, and sorting all keys twice. Each run now has a twin with only its keys,
and those are merged with the member's index, range by range, with no sorting.

Listing ids with their record ids costs the member 3 microseconds each, as much as copying them. So 750 million take 6 minutes or more on six connections, and no comparison ends in two.
A 32nd of random ids finds nearly every missing stretch, so copying resumes after that, and the whole comparison comes last. Its progress is not saved.

At 90% of 2 GB, finding what was left took 9.1 s. Now the first run is stored after 0.9 s, and all is done in 4.3 s. The machines' loads differed, and the store is now in memory.
A copy of random ids cost the reader 11.3 core-s/GB before and 10.4 after, with stripes in memory: no real change. Stripes through files were not made cheaper.

## A lagging member

It was read at 20 MB/s for as long as it stayed 3 to 30 s behind. Handing over at once could pass a copy to and fro, so it waits until the lost time equals what a takeover may cost.
That was not timed on a real lagging member.

# An agent whose endpoint came to lead to an empty bucket held a backup up

Found by a model that wrote none of the code.

- **How it showed.** It reported no fault, took the next backup, and waited for a log that it could not see.
- **Cause.** A running agent that found no id took the store for emptied, and asked no peer.
- **Fix.** It reports a fault until no working peer still finds the id.
- **Cost.** After a store has really been emptied, the agents need up to a minute to agree on that.
- **Test.** `StoreWitnessTest.butOnlyOnceItsPeersMissTheIdToo`.

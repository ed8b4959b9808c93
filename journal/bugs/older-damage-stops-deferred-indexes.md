# Damage to an older base could stop a restore of a sound time

Found by a model that wrote none of the code, by reading.

- **How it showed.** A collection with a deferred index had been renamed or moved. To follow it, a restore read the catalog from before the deferral, and failed on a damaged object that its own time did not need.
- **Fix.** It starts from the earliest base that can be read, with a warning, as it does where the older one has expired.
- **Test.** `HeirsTest`.

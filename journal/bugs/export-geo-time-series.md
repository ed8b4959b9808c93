# An export of a time series with a `2dsphere` index did not load

Found by a model that wrote none of the code.

- **How it showed.** `mongorestore` stopped with "unsupported geo index version", and left other collections without indexes too.
- **Cause.** The export wrote the definition that the server keeps of the user's index. That has no `2dsphereIndexVersion`, for which `mongorestore` sends 1.
- **Fix.** The version is taken from the buckets' index, as `listIndexes` does.
- **Test.** `RecordsIT.mongorestoreLoadsAnExport`.

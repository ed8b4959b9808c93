# A pattern for time series restored everything, past the protection

Found by a model that wrote none of the code. It was never released.

- **How it showed.** `restore --only '*.system.buckets.*' --yes` replaced a whole protected cluster.
- **Cause.** A typed name loses `system.buckets.`, and so did the pattern, which left `*.*`. The protection judged the typed text.
- **Fix.** Such a pattern is refused, and the protection also judges the scope that results.
- **Test.** `NamesIT`.

# A move with a shorter `--retain` gave up history without asking

Suspected by a model that wrote none of the code, and then reproduced by the test.

- **How it showed.** `init --store COPY --retain 1h` on 20 hours of history neither asked nor waited. A move also ended the day of grace of an earlier shortening.
- **Cause.** For another store the saved retention was ignored, and only history of over a day more than the new one counted.
- **Fix.** `RetentionChange` carries the saved retention and its shortening along.
- **Test.** `RetentionChangeTest`.

# `copy` got nowhere on a slow link

Found by a model that wrote none of the code.

- **How it showed.** At 1 MB a second it failed after eight minutes, with nothing copied.
- **Cause.** Up to 64 whole runs shared the link and timed out together. Only ranged reads took turns.
- **Fix.** `Transfers` gives turns by the length that it knows.
- **Test.** `TransfersTest`.

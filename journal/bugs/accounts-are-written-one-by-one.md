# `restore --users` wrote each account by itself, with writes blocked

Found by a model that wrote none of the code.

- **How it showed.** With 5,000 roles to put back, the plan gave 1 s of blocked writes. A client could not write for 49 and 62 s.
- **Cause.** `SmallTable` sent one command for each user, role or stored script, and each waited for a majority.
- **Fix.** A command takes up to 100, within 1 MB. In one run each, side by side on a busy machine, the client waited 40.6 s before and 2.8 s after. The forecast still prices no account.
- **Test.** `SmallTableIT`.

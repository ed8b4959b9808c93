# `backup` waited for ever when the whole cluster was gone

Found by a model that wrote none of the code.

- **How it showed.** Every node died during a backup. The command and `wait --from` never returned.
- **Cause.** Any answer from the store counted as news, and only agents wrote a failed outcome.
- **Fix.** Both go by the leading group's log. After 2 still minutes the command stores a failed outcome, and `wait --from`, which writes nothing, gives up.
- **Test.** `WaiterTest`, with a moving log as the control.

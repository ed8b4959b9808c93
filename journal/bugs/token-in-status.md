# A valid SAS token reached `status`

Found by a model that wrote none of the code.

- **How it showed.** A token that still had its quotes appeared whole in `status`, the log and the control tables.
- **Cause.** The client's `URISyntaxException` quoted the URL, and Cutline quoted that.
- **Fix.** `ClientError` keeps a message only from the layers below HTTP, and otherwise the class's name. It also replaces the cause, which a stack trace would print. An address with a query is refused unquoted.
- **Cost.** S3's errors keep their status and code, and lose the server's sentence unless it is all plain words.
- **Tests.** `ClientErrorTest`, `AzureContractIT`, `StoreAddressTest`.

# Azure's client missed throttling and the proxy

Found by a model that wrote none of the code.

- **How it showed.** Commands failed against an account at its limit, and `HTTP_PROXY` had no effect.
- **Cause.** `OperationTimedOut` counted as a plain error 500. The client was not given `ProxyRoutes`.
- **Fix.** That code slows the pace, and the client has the routes.
- **Test.** `AzureContractIT`.
- **Left.** The default credentials of Azure and Google fetch their tokens without those routes.

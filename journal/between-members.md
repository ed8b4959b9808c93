# The way between members

**Problem.** To build each [stretch](stretches.md) once, a member must send and receive about 0.9 GB for each GB restored, on machines whose processors are the bound.
The [shared download](shared-download.md) had a way of its own, and needed a secret and an address on every agent, so it was off for everyone who had not planned for it.
Peers now write each other's data, so whoever passes for one can plant documents.

## Who may call

| Option | Verdict |
|---|---|
| A secret that the operator hands out | It cannot be a default |
| A secret in the control tables | `backup` can read every table, and could then write documents |
| The cluster's own TLS certificates | Many clusters have none, and a client's certificate is not a member's |
| **A key for each build, with its certificate in `cutline.documents`** | Chosen. Only `restore` and above can write there, so no role changes, and the rows go with the restore's others |

A call is one TLS 1.3 connection. Each side compares the other's certificate with the published one during the handshake, and again after it, as a resumed session passes no trust manager.
The holder fixes the list of builders in the request, so all number them alike. An older holder writes none, and an older member is left off it.

## Which TLS

One stream over loopback, with both ends in one process, on a busy AMD EPYC with AES instructions. Figures are core-s/GB for both ends together, which is what one member pays for each GB that it pulls.

| | Only the quick compiler | Both compilers: the first GB | Both: later |
|---|---|---|---|
| No TLS | | 0.8 to 0.9 | 0.5 to 1.0 |
| The JDK's, AES-GCM | 63 to 75 | 2.5 to 2.7 | 1.1 to 1.6 |
| The JDK's, ChaCha20 | 21 to 27 | | |
| The JDK's, with Amazon's native ciphers | 1.6 to 1.9 | | 1.1 to 1.7 |
| Conscrypt, which is BoringSSL | 1.9 to 2.0 | 2.0 to 2.1 | 1.4 to 1.8 |
| **Conscrypt, over buffers of 128 KB** | **1.6 to 1.9** | **1.8 to 2.0** | **1.1 to 1.6** |

The first column and Amazon's row are one run each, and the rest three. At 0.43 GB pulled for each GB restored, the way costs a member about 0.6 core-s/GB, and half of that is the kernel's.

Conscrypt was chosen while small builds had only the quick compiler. They now [have both](cold-builds.md), and once it is warm the JDK's own is as cheap.
But it is slow until the compiler gets to it: with the machine overloaded, its first 400 MB cost 10 core-s/GB, against 3.3. That is just when a build first judges whether its peers are faster than itself.
The price is a native library of 7 MB. Where it does not load, the member builds alone. Amazon's provider needs a jar for each platform, and took twice as long to load.

By the libraries' design, and not by measurement, each byte is copied about four times on each side, between the heap, the cipher's buffers and the kernel. Sending straight from the file would need TLS in the kernel, which Java cannot set up.

Setting up takes about a core-second in the background, most of it for loading Bouncy Castle's signed jars to make one certificate. That is done while the restore is still being checked.

## Which port

| Option | Verdict |
|---|---|
| One fixed port | Two members on one machine collide |
| The member's port plus 1, or plus 1,000 | That is where the next `mongod` is, and it may be down for its swap just then |
| Any free port | No firewall can be opened for it |
| **61000, plus the member's port modulo 4000** | Chosen. 27018 becomes 64018. Linux gives outgoing connections no port above 60999. If it is taken, any free one is used |

## Finding a firewall

A call to the closed port would tell a firewall that drops from a host that refuses. It would miss one that rejects, and a name that means loopback on its own machine.
So for `doctor` each agent opens the real port, says so in a row, and sends zeros to whoever names that probe, which also times the link.
A peer counts as out of reach only if its row stood before and after the call. An agent that is late is then not taken for a firewall.

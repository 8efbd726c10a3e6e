# The engine API moves to a Unix socket

**The problem.** The API was a loopback port with a JWT, as in Ethereum. A token proves the caller to the engine, and
nothing proves the engine to the caller. In the audit another user of the machine took the port during a restart, was
handed a token, and used it to make the real engine call a rejected payment finalized. The same user could also end the
engine by holding connections open, and slow the public API with calls that were refused.

| Option | Closes | Costs |
|---|---|---|
| Sign the answers too, and cap connections | The false answers | A second scheme of our own. Another user can still take the port, or fill the cap |
| Mutual TLS | The same | Certificates to make and keep, and every block encrypted on its way across one machine |
| A Unix socket in a closed folder | All three, before a byte is read | Both processes must share a file system |

We chose the socket, and deleted the token, its library, its file and the setting `engine.listen`. The token also
depended on the two processes' clocks, which is one way fewer for a wrong clock to stop a node.

The folder's mode decides, and not the socket's, because only the folder says who may *replace* the socket. The client
checks it too, at each connection, since it is the client that a false engine would deceive.

A socket's address holds 107 bytes, and homes can lie deeper than that. Changing directory would affect the whole
process, and a short path under `/tmp` would be in a folder that others can write. So on Linux the address goes through
the open folder, as `/proc/self/fd/N/engine.sock`. Elsewhere the plain path is used, and must fit.

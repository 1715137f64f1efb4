# A Kafka node starts only if every patch applies

**Problem.** The bundled Kafka is stock 4.4.0, changed at run time by subclasses, overridden Scala setters, reflection on 17 fields, a proxy and one bytecode rewrite. After an upgrade of the libraries, the subclasses fail to compile,
but the rest could fail late or not at all:

| Patch | After a rename in Kafka |
|---|---|
| The rewrite of `LogLoader.recoverLog` | Matched no method, so an I/O error would again delete records |
| The proxy of `RaftLog` | Matched no method, so the metadata log would lose its fsync and its recorded end |
| A setter that Kafka no longer calls | Left the stock component in place |
| A field | Failed when first reached, for example at the first clock step |

**Options.**

| Option | Result |
|---|---|
| A fork: patch files applied to pinned sources at build time | Not built. Several patched classes are Scala, which would add a Scala compiler to the build. |
| Compare Kafka's version string | Rejected: whoever upgrades changes the string too, and learns nothing. |
| A forwarding class in place of the proxy | Rejected: 27 forwarding methods, and the compiler still would not say which new one appends. |
| **Check each assumption at start** | Chosen |

`KafkaPatches.installPatches` runs before any log is opened. It resolves every field, requires exactly one removed exception handler, and requires that each method of `RaftLog` is listed as modifying or not.
`checkBroker` runs when the broker has started, and requires the patched class of each replaced component. The broker's port is open for those few milliseconds; no earlier point has all components.

**Not covered.** A method that keeps its name and changes its meaning. Only the fault tests find that.

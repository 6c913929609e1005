# What makes the evening's windows late

Each late request was traced to its node and moment. See [sharing-cores.md](sharing-cores.md) and [crossing-segments.md](crossing-segments.md).

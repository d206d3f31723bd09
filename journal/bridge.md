# Carrying credit from one refund key to the next

A stolen gateway holds the refund key, and can sign any amount. [The model](../experiments/generations/README.md) was run before any code was written.

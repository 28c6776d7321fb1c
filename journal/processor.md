# The processor's share of a write

# The base

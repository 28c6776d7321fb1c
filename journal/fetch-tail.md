# The tail of a fetch

## The cursor's lap

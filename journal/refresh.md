# Refreshing a result

Teams ask the same question of a corpus that has changed by a percent, and want to keep the picks that they have labelled. [refresh.md](../docs/refresh.md) has the design.

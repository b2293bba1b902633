# Append tables in bundles

**The question** for one quiet machine of 32 cores: with an append table's rows stored in bundles, does `bench-events` keep up with 500,000 events a second, and if not, which stage holds it back?

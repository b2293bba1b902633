# Pipelines, and the highest rate

## The question for a quiet machine

With pipelines of ten, which thread is full first on the way to 160,000 commits a second, and what does it spend on each commit? And what do shorter ticks gain a commit at 40,000 a second, and cost?

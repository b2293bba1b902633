# A view showed half a Kafka transaction

**Found by** a model that read the manual against the promise of real moments.

**How it showed.** A transfer's debit was there and its credit was not, for as long as another producer had a transaction open in the credit's partition.

**Cause.** Each partition's last stable offset was taken for a frontier, whatever lay beyond it.

**Fix.** From cluster version 8, a cut that may split a transaction is no frontier, unless the source has `transactions 'partial'`. [The design](../kafka-transactions.md) has the options, and the cost, which for some producers is a stall.

**Tests.** `KafkaSourceTest.onlyASourceThatAsksShowsPartOfATransaction` and `aBusyProducersTransactionsAppearWhole`, `ProducersTest` and `wrong/view-shows-half-a-kafka-transaction.py`.

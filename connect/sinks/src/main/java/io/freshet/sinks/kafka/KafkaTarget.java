package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.KeyedChanges;
import io.freshet.connect.sinks.SinkColumns;
import io.freshet.connect.sinks.Staged;
import io.freshet.connect.sinks.Target;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Scratch;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JsonRows;
import io.freshet.plan.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a sink's topic. A load reads what the topic holds, and sends only what differs, so it needs no note of how far an
 * earlier one came. Only a first load commits its pieces one by one.
 */
public final class KafkaTarget implements Target {
    private final SinkDef.Topic destination;
    private final KafkaClients clients;
    private final Scratch scratch;
    private final int[] keyPlaces;
    /** Whether two keys have the same JSON exactly when they have the same encoding. */
    private final boolean hasPlainKey;

    private final JsonRows keys;
    private final JsonRows values;
    private @Nullable Claimed claimed;
    /** During a load, the topic's keys that it has not come to. */
    private @Nullable HeldRecords held;

    /** @param progress as the claim wrote it */
    private record Claimed(TopicAdmin admin, TopicDescription topic, TopicWriter writer, TopicProgress progress) {}

    @FunctionalInterface
    private interface Body {
        void run(Claimed claim) throws ExecutionException, InterruptedException, TargetException;
    }

    public KafkaTarget(
            SinkDef.Topic destination, SinkColumns columns, ClusterConfig config, Scratch scratch, Duration patience) {
        this.destination = destination;
        this.clients = new KafkaClients(destination, config, patience);
        this.scratch = scratch;
        this.keyPlaces = columns.key().stream().mapToInt(Integer::intValue).toArray();
        this.hasPlainKey = columns.ofKey().stream()
                .map(ColumnDef::type)
                .allMatch(type -> type.hasUniqueEncoding() && !type.isArray() && type.kind() != TypeKind.JSONB);
        this.keys = new JsonRows(columns.ofKey());
        this.values = new JsonRows(columns.all());
    }

    @Override
    public Inspection prepare() throws TargetException {
        return clients.use(() -> {
            TopicAdmin admin = clients.openAdmin();
            TopicProgress last = inspect(admin, admin.require(), false);
            return new Inspection(destination, last == null ? null : last.holder());
        });
    }

    @Override
    public void rehearse() throws TargetException {
        var _ = clients.use(() -> {
            var _ = clients.openAdmin().readProgress(false);
            return clients.openProducer();
        });
    }

    /** Its pieces are records like any other, and the progress says that they are not all. */
    @Override
    public void abandonLoad(Holder holder) {}

    @Override
    public Claim claim(Holder holder) throws TargetException {
        return clients.use(() -> {
            TopicAdmin admin = clients.openAdmin();
            TopicDescription topic = admin.require();
            // Only the second reading decides. The first spares a rightful holder from being fenced.
            TopicProgress last = inspect(admin, topic, false);
            if (last != null && last.holder().outranks(holder)) {
                return new Outranked(last.holder());
            }
            Producer<byte[], byte[]> producer = clients.openProducer();
            // This fences every earlier producer of the topic, and ends its transaction.
            producer.initTransactions();
            last = inspect(admin, topic, true);
            if (last != null && last.holder().outranks(holder)) {
                return new Outranked(last.holder());
            }
            Map<TopicPartition, Long> ends = admin.ends(topic);
            TopicProgress progress = last != null
                            && holder.continues(last.holder())
                            && isIntact(last, ends)
                            && !admin.hasRecords(last.offsets(), ends)
                    ? last.heldBy(holder)
                    : new TopicProgress(
                            null,
                            last != null && last.complete(),
                            0,
                            holder,
                            topic.topicId().toString(),
                            topic.partitions().size(),
                            Map.of());
            TopicWriter writer = new TopicWriter(producer, topic, ends);
            writer.commit(progress);
            claimed = new Claimed(admin, topic, writer, progress);
            return new Granted(progress.shown(), null, false);
        });
    }

    @Override
    public void commit(KeyedChanges changes, ViewVersion version) throws TargetException {
        use(claim -> {
            byte[] frontier = headerOf(version);
            changes.<RuntimeException>forEach((operation, row) -> {
                byte[] key = keyOf(row);
                claim.writer()
                        .send(
                                claim.writer().partitionOf(key),
                                key,
                                operation == KeyedChanges.Operation.DELETE ? null : json(values, row),
                                frontier);
            });
            claim.writer().commit(claim.progress().showing(version));
        });
    }

    @Override
    public void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException {
        use(claim -> {
            held = isFirst ? readTopic(claim) : Check.notNull(held, "a load");
            byte[] frontier = headerOf(progress.version());
            RowReader row = new RowReader();
            for (RowBatch batch : rows) {
                for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                    byte[] key = keyOf(row.wrap(entry));
                    byte[] value = json(values, row);
                    int partition = claim.writer().partitionOf(key);
                    if (!held.remove(partition, key, value)) {
                        claim.writer().send(partition, key, value, frontier);
                    }
                }
            }
            if (!claim.progress().complete()) {
                claim.writer().commit(claim.progress());
            }
        });
    }

    @Override
    public void publish(ViewVersion version) throws TargetException {
        use(claim -> {
            byte[] frontier = headerOf(version);
            Check.notNull(held, "a load")
                    .forEach((key, partition) -> claim.writer().send(partition, key, null, frontier));
            held = null;
            claim.writer().commit(claim.progress().showing(version));
        });
    }

    @Override
    public void verify() throws TargetException {
        use(claim -> {
            TopicDescription now = claim.admin()
                    .describe(destination.name())
                    .filter(found -> found.topicId().equals(claim.topic().topicId()))
                    .orElse(null);
            if (now == null
                    || !isIntact(
                            claim.progress().endingAt(claim.writer().ends()),
                            claim.admin().ends(now))) {
                throw new TargetException(
                        TargetException.Kind.MOVED, "the topic was deleted, has lost records, or has more partitions");
            }
            // The last transaction's marker follows its progress, and nothing else may.
            if (claim.admin().progressEnd() > claim.writer().progressOffset() + 2) {
                throw new TargetException(TargetException.Kind.MOVED, "the topic was claimed by another");
            }
        });
    }

    @Override
    public RowBuilder addKey(RowReader row, RowBuilder out) {
        return hasPlainKey ? row.project(keyPlaces, out) : out.addBytes(keyOf(row));
    }

    @Override
    public void close() {
        clients.close();
    }

    /** The last progress of this very topic, if it has any. */
    private static @Nullable TopicProgress inspect(TopicAdmin admin, TopicDescription topic, boolean isFenced)
            throws ExecutionException, InterruptedException, TargetException {
        // A sink commits its claim before it sends a row, so emptiness must be asked first.
        boolean isEmpty = admin.isEmpty(topic);
        TopicProgress last = admin.readProgress(isFenced);
        if (last != null && last.topicId().equals(topic.topicId().toString())) {
            return last;
        }
        // A holder may have sent records to a topic that was made again, before it noticed.
        if (!isEmpty && (last == null || admin.hasOthersRecords(topic, isFenced))) {
            throw new TargetException(
                    TargetException.Kind.REFUSED,
                    "it has records that no sink wrote, whose keys would be deleted: use a new topic");
        }
        admin.requireProgress();
        return null;
    }

    private static boolean isIntact(TopicProgress progress, Map<TopicPartition, Long> ends) {
        return ends.size() == progress.partitions()
                && ends.entrySet().stream()
                        .allMatch(end -> end.getValue()
                                >= progress.offsets().getOrDefault(end.getKey().partition(), 0L));
    }

    private HeldRecords readTopic(Claimed claim) throws ExecutionException, InterruptedException {
        HeldRecords records = new HeldRecords(scratch);
        claim.admin().readAll(claim.topic(), record -> {
            if (record.key() != null) {
                records.put(record.partition(), record.key(), record.value());
            }
        });
        return records;
    }

    private void use(Body body) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        var _ = clients.use(() -> {
            body.run(claim);
            return true;
        });
    }

    private byte[] keyOf(RowReader row) {
        RowBuilder key = row.project(keyPlaces, new RowBuilder());
        return json(keys, new RowReader().wrap(key.data(), 0, key.length()));
    }

    private static byte[] json(JsonRows form, RowReader row) {
        return form.append(row, new StringBuilder()).toString().getBytes(UTF_8);
    }

    private static byte[] headerOf(ViewVersion version) {
        return version.frontier().toString().getBytes(UTF_8);
    }
}

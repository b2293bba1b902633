package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.KeyedChanges;
import io.freshet.connect.sinks.Permit;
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
import io.freshet.plan.JsonRows;
import io.freshet.plan.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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
    private final RecordKeys keys;
    private final JsonRows values;
    private @Nullable Claimed claimed;
    private @Nullable Load load;

    /** @param progress as the claim wrote it */
    private record Claimed(TopicAdmin admin, TopicDescription topic, TopicWriter writer, TopicProgress progress) {
        int partitionOf(byte[] key) {
            return RecordKeys.partitionOf(key, progress.partitions());
        }
    }

    /** @param held the sinks' keys in the topic that the load has not come to */
    private record Load(TopicContents contents, HeldRecords held) {}

    @FunctionalInterface
    private interface Body {
        void run(Claimed claim) throws ExecutionException, InterruptedException, TargetException;
    }

    public KafkaTarget(
            SinkDef.Topic destination, SinkColumns columns, ClusterConfig config, Scratch scratch, Duration patience) {
        this.destination = destination;
        this.clients = new KafkaClients(destination, config, patience);
        this.scratch = scratch;
        this.keys = new RecordKeys(columns);
        this.values = new JsonRows(columns.all());
    }

    @Override
    public Inspection prepare(Holder holder) throws TargetException {
        return clients.use(() -> {
            TopicAdmin admin = clients.openAdmin();
            TopicDescription topic = admin.require();
            TopicProgress last = admin.readProgress(false);
            TopicSurvey survey = TopicSurvey.of(
                    admin, topic, last, admin.stableEnds(TopicAdmin.partitionsOf(topic)), holder, keys, scratch);
            admin.requireProgress();
            return new Inspection(destination, last == null ? null : last.holder(), survey.isNew());
        });
    }

    @Override
    public void rehearse() throws TargetException {
        var _ = clients.use(() -> {
            var _ = clients.openAdmin().readProgress(false);
            return clients.openProducer();
        });
    }

    @Override
    public Claim claim(Holder holder, Permit permit) throws TargetException {
        return clients.use(() -> {
            TopicAdmin admin = clients.openAdmin();
            // Only the second reading decides. The first spares a rightful holder from being fenced.
            TopicProgress last = admin.readProgress(false);
            if (last != null && last.holder().outranks(holder)) {
                return new Outranked(last.holder());
            }
            permit.require();
            admin.requireProgress();
            Producer<byte[], byte[]> producer = clients.openFencingProducer();
            admin.abortHanging(producer, List.of(admin.progress()));
            last = admin.readProgress(true);
            if (last != null && last.holder().outranks(holder)) {
                return new Outranked(last.holder());
            }
            permit.require();
            TopicDescription topic = admin.require();
            admin.abortHanging(producer, TopicAdmin.partitionsOf(topic));
            Map<TopicPartition, Long> ends = new HashMap<>(admin.ends(TopicAdmin.partitionsOf(topic)));
            TopicProgress progress = TopicSurvey.of(admin, topic, last, ends, holder, keys, scratch)
                    .progress();
            ends.putAll(admin.ends(List.of(admin.progress())));
            TopicWriter writer = new TopicWriter(producer, topic.name(), ends, progress, permit);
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
                byte[] key = keys.of(row);
                claim.writer()
                        .send(
                                claim.partitionOf(key),
                                key,
                                operation == KeyedChanges.Operation.DELETE ? null : valueOf(row),
                                frontier);
            });
            claim.writer().commit(claim.progress().showing(version));
        });
    }

    @Override
    public void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException {
        use(claim -> {
            load = isFirst ? readTopic(claim) : Check.notNull(load, "a load");
            byte[] frontier = headerOf(progress.version());
            RowReader row = new RowReader();
            for (RowBatch batch : rows) {
                for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                    byte[] key = keys.of(row.wrap(entry));
                    byte[] value = valueOf(row);
                    int partition = claim.partitionOf(key);
                    if (!load.held().remove(partition, key, value)) {
                        load.contents().overwrite(partition, key);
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
            Load ending = Check.notNull(load, "a load");
            load = null;
            if (ending.contents().hasForeignValues()) {
                throw TargetException.refusal(TopicSurvey.FOREIGN_RECORDS);
            }
            byte[] frontier = headerOf(version);
            ending.held().forEach((key, partition) -> claim.writer().send(partition, key, null, frontier));
            claim.writer().commit(claim.progress().showing(version));
        });
    }

    @Override
    public void verify(boolean isLoaded) throws TargetException {
        use(claim -> {
            TopicAdmin admin = claim.admin();
            TopicDescription now = admin.describe(destination.name())
                    .filter(found -> found.topicId().equals(claim.topic().topicId()))
                    .orElseThrow(TopicWriter::moved);
            List<TopicPartition> partitions = new ArrayList<>(TopicAdmin.partitionsOf(now));
            partitions.add(admin.progress());
            if (!admin.hasProgressTopic()
                    || !claim.writer().accountsFor(admin.ends(partitions))
                    || !new TopicProgress.Layout(admin.starts(now), keys.marksJsonNulls())
                            .equals(claim.progress().layout())
                    || admin.expires()) {
                throw TopicWriter.moved();
            }
        });
    }

    @Override
    public RowBuilder addKey(RowReader row, RowBuilder out) {
        return keys.addIdentity(row, out);
    }

    @Override
    public void close() {
        clients.close();
    }

    private Load readTopic(Claimed claim) throws ExecutionException, InterruptedException {
        List<TopicPartition> partitions = TopicAdmin.partitionsOf(claim.topic());
        Seals seals = new Seals(claim.progress().topicId(), claim.progress(), true);
        Load begun = new Load(new TopicContents(partitions.size(), seals, scratch), new HeldRecords(scratch));
        claim.admin().readAll(claim.admin().ends(partitions), record -> {
            boolean isSinks = begun.contents().add(record);
            if (record.key() != null) {
                begun.held().put(record.partition(), record.key(), isSinks ? record.value() : null);
            }
        });
        return begun;
    }

    private void use(Body body) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        var _ = clients.use(() -> {
            body.run(claim);
            return true;
        });
    }

    private byte[] valueOf(RowReader row) {
        return values.append(row, new StringBuilder()).toString().getBytes(UTF_8);
    }

    private static byte[] headerOf(ViewVersion version) {
        return version.frontier().toString().getBytes(UTF_8);
    }
}

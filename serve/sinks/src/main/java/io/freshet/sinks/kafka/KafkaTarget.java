package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.SinkDef;
import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Scratch;
import io.freshet.plan.JsonRows;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.KeyedChanges;
import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Staged;
import io.freshet.sinks.run.Target;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a sink's topic. A load reads what the topic holds, and sends only what differs, so it needs no note of how far an
 * earlier one came. Only a first load commits its pieces one by one.
 */
public final class KafkaTarget implements Target {
    /** Below this a row's record is taken to fit any topic. */
    private static final int SMALL_ROW_BYTES = 4 << 10;

    private final SinkDef.Topic destination;
    private final KafkaClients clients;
    private final Scratch scratch;
    private final RecordKeys keys;
    private final JsonRows values;
    private @Nullable Claimed claimed;
    private @Nullable TopicLoad load;

    /** The rows that the topic shows, for as long as aborted keys are to be written again. */
    private volatile @Nullable List<RowBatch> resumedFrom;

    /**
     * @param everything reads aborted records too
     * @param progress as the claim wrote it
     */
    private record Claimed(
            TopicAdmin admin,
            TopicReader everything,
            TopicDescription topic,
            TopicWriter writer,
            RowRecords records,
            AbortedKeys aborted,
            TopicProgress progress) {}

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
            admin.requireRights();
            TopicProgress last = admin.readProgress(false);
            if (last == null || last.holder().isReleased()) {
                // Only this shows whether the brokers take the sink's transactions. There is nobody whom it could
                // fence.
                var _ = clients.openFencingProducer();
            }
            TopicDescription topic = admin.require();
            TopicSurvey survey = TopicSurvey.of(
                    admin, topic, last, admin.stableEnds(TopicAdmin.partitionsOf(topic)), holder, keys, scratch);
            admin.requireProgress();
            admin.requireRights();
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
            Map<TopicPartition, Long> ends = admin.ends(TopicAdmin.partitionsOf(topic));
            TopicProgress progress = TopicSurvey.of(admin, topic, last, ends, holder, keys, scratch)
                    .progress();
            TopicReader everything = clients.openReader(IsolationLevel.READ_UNCOMMITTED);
            RowRecords records = new RowRecords(keys, values, progress.partitions());
            AbortedKeys aborted = new AbortedKeys(records, scratch);
            Map<TopicPartition, Long> withProgress = new HashMap<>(ends);
            withProgress.putAll(admin.ends(List.of(admin.progress())));
            TopicWriter writer =
                    new TopicWriter(producer, topic.name(), withProgress, progress, permit, everything::hasAny);
            writer.commit(progress);
            if (progress.complete()) {
                aborted.read(everything, progress.offsets(), ends, writer.markers());
            }
            claimed = new Claimed(admin, everything, topic, writer, records, aborted, progress);
            return new Granted(progress.shown(), null, false);
        });
    }

    @Override
    public void resumeFrom(List<RowBatch> rows) {
        resumedFrom = Check.notNull(claimed, "a claim").aborted().isEmpty() ? null : rows;
    }

    @Override
    public boolean needsCommit() {
        return resumedFrom != null;
    }

    @Override
    public void commit(KeyedChanges changes, ViewVersion version) throws TargetException {
        use(claim -> {
            byte[] frontier = headerOf(version);
            Outgoing biggest = biggestOf(changes, claim.records());
            if (biggest != null) {
                claim.writer().sendAhead(biggest, frontier);
            }
            changes.<RuntimeException>forEach((operation, row) -> {
                Outgoing record = operation == KeyedChanges.Operation.DELETE
                        ? claim.records().delete(row)
                        : claim.records().put(row);
                claim.aborted().overwrite(record.partition(), record.key());
                if (biggest == null || !Arrays.equals(record.key(), biggest.key())) {
                    claim.writer().send(record, frontier);
                }
            });
            List<RowBatch> unchanged = resumedFrom;
            if (unchanged != null) {
                claim.aborted().repeat(unchanged, record -> claim.writer().send(record, frontier));
                resumedFrom = null;
            }
            claim.writer().commit(claim.progress().showing(version));
        });
    }

    @Override
    public void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException {
        use(claim -> {
            TopicLoad running = isFirst ? readTopic(claim) : Check.notNull(load, "a load");
            load = running;
            List<Outgoing> piece = new ArrayList<>();
            RowReader row = new RowReader();
            for (RowBatch batch : rows) {
                for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                    running.compare(claim.records().put(row.wrap(entry))).ifPresent(piece::add);
                }
            }
            if (!piece.isEmpty()) {
                byte[] frontier = headerOf(progress.version());
                Collections.swap(
                        piece, 0, piece.indexOf(Collections.max(piece, Comparator.comparingInt(Outgoing::bytes))));
                claim.writer().sendAhead(piece.getFirst(), frontier);
                piece.stream().skip(1).forEach(record -> claim.writer().send(record, frontier));
            }
            if (!claim.progress().complete()) {
                claim.writer().commit(claim.progress());
            }
        });
    }

    @Override
    public void publish(ViewVersion version) throws TargetException {
        use(claim -> {
            TopicLoad ending = Check.notNull(load, "a load");
            load = null;
            byte[] frontier = headerOf(version);
            ending.deleteRest(record -> claim.writer().send(record, frontier));
            claim.aborted().clear();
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

    private TopicLoad readTopic(Claimed claim) throws ExecutionException, InterruptedException {
        return new TopicLoad(
                claim.admin(),
                claim.everything(),
                claim.admin().ends(TopicAdmin.partitionsOf(claim.topic())),
                new Seals(claim.progress().topicId(), claim.progress(), true),
                claim.records(),
                claim.aborted(),
                scratch);
    }

    /** Null if all rows are small. */
    private static @Nullable Outgoing biggestOf(KeyedChanges changes, RowRecords records) throws TargetException {
        AtomicReference<@Nullable Outgoing> biggest = new AtomicReference<>();
        changes.<RuntimeException>forEach((operation, row) -> {
            if (operation != KeyedChanges.Operation.DELETE
                    && row.end(row.columns() - 1) - row.start(0) > SMALL_ROW_BYTES) {
                Outgoing record = records.put(row);
                Outgoing earlier = biggest.get();
                biggest.set(earlier == null || record.bytes() > earlier.bytes() ? record : earlier);
            }
        });
        return biggest.get();
    }

    private void use(Body body) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        var _ = clients.use(() -> {
            body.run(claim);
            return true;
        });
    }

    private static byte[] headerOf(ViewVersion version) {
        return version.frontier().toString().getBytes(UTF_8);
    }
}

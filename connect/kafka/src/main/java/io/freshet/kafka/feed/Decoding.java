package io.freshet.kafka.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.row.RowBuilder;
import io.freshet.kafka.decode.RecordDecoder;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Makes one table's edits of its records, on several threads. */
final class Decoding {
    /** Enough for a thread to be worth waking. */
    private static final int SLICE_RECORDS = 1024;

    private static final int SLICE_BYTES = 1 << 20;

    private static final int MOST_HELPERS = 8;

    /** A small record can make a big row, as a bad one does in a table of many columns. */
    private static final int MOST_EDIT_BYTES = 6 << 20;

    private record Stretch(List<ConsumerRecord<byte[], byte[]>> records, Place.@Nullable Cleaned cleaned) {}

    /** Records that one thread decodes, and what it has made of them. */
    static final class Portion {
        RowBuilder edits = new RowBuilder();
        int count;
        int decoded;
        int bad;
        boolean isCutShort;

        /** An event that empties the table, at which it has stopped. */
        @Nullable
        ConsumerRecord<byte[], byte[]> truncation;

        private final List<Stretch> stretches = new ArrayList<>();
        private final long firstSerial;
        private int bytes;

        private Portion(long firstSerial) {
            this.firstSerial = firstSerial;
        }
    }

    private final TableSpec spec;
    private final long errorsId;
    private final Pool pool;
    private final @Nullable Registry registry;

    Decoding(TableSpec spec, long errorsId, Pool pool, @Nullable Registry registry) {
        this.spec = spec;
        this.errorsId = errorsId;
        this.pool = pool;
        this.registry = registry;
    }

    /** Decodes the runs that follow a place. */
    List<Portion> decode(List<Run> runs, Place place) throws Stall {
        List<Portion> portions = new ArrayList<>(List.of(new Portion(place.serial())));
        Map<Integer, Place.Offset> reached = new HashMap<>();
        for (Run run : runs) {
            Place.Offset before = reached.getOrDefault(run.partition(), place.of(run.partition()));
            reached.put(run.partition(), before.after(run));
            prepare(run.records());
            for (int from = 0; from < run.records().size(); ) {
                Portion last = portions.getLast();
                if (last.count == SLICE_RECORDS || last.bytes >= SLICE_BYTES) {
                    last = new Portion(last.firstSerial + last.count);
                    portions.add(last);
                }
                int room =
                        Math.min(SLICE_RECORDS - last.count, Math.ceilDiv(SLICE_BYTES - last.bytes, run.bytesEach()));
                int to = Math.min(run.records().size(), from + room);
                last.bytes += (to - from) * run.bytesEach();
                last.stretches.add(new Stretch(run.records().subList(from, to), before.cleaned()));
                last.count += to - from;
                from = to;
            }
        }
        int share = MOST_EDIT_BYTES / portions.size();
        Truncation truncation = place.truncation();
        SideBySide.run(pool, MOST_HELPERS, portions.size(), number -> decode(portions.get(number), truncation, share));
        return portions;
    }

    private void prepare(List<ConsumerRecord<byte[], byte[]>> records) throws Stall {
        try {
            for (int i = 0; registry != null && i < records.size(); i++) {
                RecordDecoder.prepare(spec, registry, records.get(i));
            }
        } catch (IOException e) {
            throw new Stall(
                    Stall.Kind.FAILED,
                    "the registry gives no schema (" + Confidential.mark(String.valueOf(e.getMessage())) + ")");
        }
    }

    private void decode(Portion portion, Truncation truncation, int mostBytes) {
        RecordDecoder decoder = new RecordDecoder(spec, errorsId, registry);
        portion.edits = new RowBuilder(64 * portion.count);
        for (Stretch stretch : portion.stretches) {
            Place.Cleaned cleaned = stretch.cleaned;
            for (ConsumerRecord<byte[], byte[]> record : stretch.records) {
                if (portion.edits.length() > mostBytes) {
                    portion.isCutShort = true;
                    return;
                }
                long serial = portion.firstSerial + portion.decoded++;
                long unbrokenFrom = cleaned != null && record.offset() < cleaned.upto()
                        ? cleaned.keptFrom()
                        : StampedEdits.UNBROKEN;
                RecordDecoder.Outcome outcome = switch (truncation.orderOf(record)) {
                    case BEFORE -> RecordDecoder.Outcome.TAKEN;
                    case UNKNOWN -> decoder.decodeBesideTruncation(record, serial, portion.edits);
                    case AFTER -> decoder.decode(record, serial, unbrokenFrom, portion.edits);
                };
                if (outcome == RecordDecoder.Outcome.TRUNCATION) {
                    portion.truncation = record;
                    return;
                }
                portion.bad += outcome == RecordDecoder.Outcome.BAD ? 1 : 0;
            }
        }
        if (spec.table().isAppended()) {
            portion.edits = Edits.bundled(portion.edits, spec.table().id());
        }
    }
}

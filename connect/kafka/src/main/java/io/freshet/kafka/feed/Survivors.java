package io.freshet.kafka.feed;

import io.freshet.connect.api.Likeness;
import io.freshet.connect.api.Stall;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.kafka.feed.Fork.Kinship;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Compares the records that the cleaner has left before a table's place with that table's rows. It belongs to the fetcher's thread. */
final class Survivors implements Fork.Witness, AutoCloseable {
    private final KafkaLink link;
    private final TableSpec spec;
    private final long errorsId;
    private final Place start;
    private final BooleanSupplier mayHaveExpired;
    private @Nullable Registry registry;

    /** @param start the place that the log has */
    Survivors(KafkaLink link, TableSpec spec, long errorsId, Place start, BooleanSupplier mayHaveExpired) {
        this.link = link;
        this.spec = spec;
        this.errorsId = errorsId;
        this.start = start;
        this.mayHaveExpired = mayHaveExpired;
    }

    /** Expiry explains a row that is missing. */
    static Kinship kinshipOf(Set<Likeness> found, boolean expires) {
        if (found.contains(Likeness.DIFFERENT)) {
            return Kinship.FOREIGN;
        } else if (found.contains(Likeness.SAME)) {
            return Kinship.SHARED;
        }
        return found.contains(Likeness.MISSING) && !expires ? Kinship.FOREIGN : Kinship.UNKNOWN;
    }

    @Override
    public Kinship judge(Proof.Claim claim, List<ConsumerRecord<byte[], byte[]>> survivors) throws Stall {
        int partition = claim.partition().partition();
        if (!spec.isKeyed()) {
            return Kinship.UNKNOWN;
        } else if (claim.at().next() != start.of(partition).next()) {
            throw Stall.movingOn("topic " + spec.topic() + " is to be compared with rows that may not be logged yet");
        }
        if (registry == null && spec.needsRegistry()) {
            registry = new Registry(link.access.openRegistry());
        }
        Decoding decoding = new Decoding(spec, errorsId, link.loop.pool(), registry);
        Set<Likeness> found = EnumSet.noneOf(Likeness.class);
        try {
            for (Decoding.Portion portion :
                    decoding.decode(List.of(new Run(partition, survivors, 1, claim.at(), null)), start)) {
                found.addAll(link.host.compare(portion.edits.toBytes()).get());
            }
        } catch (InterruptedException | ExecutionException _) {
            throw Stall.movingOn("table " + spec.table().qualifiedName() + " could not be compared with its topic");
        }
        return kinshipOf(found, mayHaveExpired.getAsBoolean());
    }

    @Override
    public void close() {
        if (registry != null) {
            registry.close();
        }
    }
}

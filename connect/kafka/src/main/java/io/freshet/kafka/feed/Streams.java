package io.freshet.kafka.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Stall;
import io.freshet.core.ClusterVersion;
import io.freshet.core.row.RowBuilder;
import io.freshet.kafka.decode.RecordDecoder;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.plan.TableDef;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables of one connection, in step with the catalog and checked against their topics. It belongs to the connection's thread. */
final class Streams implements AutoCloseable {
    private static final long LEAST_BUFFER_BYTES = 1 << 20;
    private static final long MOST_BUFFER_BYTES = 128 << 20;

    final Wholeness wholeness;

    private final KafkaLink link;
    private final Brokers brokers;
    private final Runnable onChange;
    private final RandomGenerator random = new SecureRandom();
    private final List<TableStream> streams = new CopyOnWriteArrayList<>();
    private final Map<Long, Place> logged;

    /** The relations of the upsert tables whose rows may ever have expired. Any thread may ask. */
    private final Set<Long> expiring = new ConcurrentSkipListSet<>();

    private boolean inheritsParts;
    private @Nullable Registry registry;
    private long resyncs;
    private long catalogVersion = -1;

    Streams(KafkaLink link, Brokers brokers, Places logged, Runnable onChange) {
        this.link = link;
        this.brokers = brokers;
        this.onChange = onChange;
        this.logged = new HashMap<>(logged.tables());
        this.resyncs = logged.resyncs();
        this.wholeness = new Wholeness(brokers, link.access.takesPartialTransactions());
        this.inheritsParts = Boolean.TRUE.equals(logged.mayHaveParts());
        expiring.addAll(Objects.requireNonNullElse(logged.expiring(), List.of()));
    }

    /** Any thread may ask. */
    List<TableStream> all() {
        return streams;
    }

    /** Likewise. */
    Optional<TableStream> find(long tableId) {
        return streams.stream()
                .filter(stream -> stream.spec.table().id() == tableId)
                .findFirst();
    }

    List<Brokers.Topic> topics() {
        return streams.stream().map(stream -> stream.topic).toList();
    }

    Places places() {
        noteExpiry();
        Places places = ClusterVersion.spoken() >= 8
                ? new Places(resyncs, new TreeMap<>(), new TreeMap<>(), wholeness.mayHaveParts(), List.copyOf(expiring))
                : new Places(resyncs, new TreeMap<>(), new TreeMap<>(), null, null);
        for (TableStream stream : streams) {
            places.tables().put(stream.spec.table().id(), stream.place().storable());
            places.copies()
                    .put(stream.spec.table().relation(), stream.spec.table().id());
        }
        return places;
    }

    /** The tables that are not yet whole. */
    Change.Backlog backlog(Cut latest) {
        Set<Long> ids = new HashSet<>();
        long rows = 0;
        long left = 0;
        long lag = 0;
        for (TableStream stream : streams) {
            long behind = stream.lagBehind(latest.endsOf(stream.topic.name()));
            lag += behind;
            if (!stream.isWhole()) {
                ids.addAll(List.of(stream.spec.table().id(), stream.errorsId));
                rows += stream.place().serial();
                left += behind;
            }
        }
        link.tallies.lagBy(lag);
        return new Change.Backlog(ids, rows, (int) (100 * rows / (rows + left + 1)));
    }

    /** Why some table can't go on, or null. */
    @Nullable
    Stall stop() {
        for (TableStream stream : streams) {
            String name = stream.topic.name();
            String table = stream.spec.table().qualifiedName();
            Place.Loss loss = stream.place().loss();
            if (stream.topic.firsts().isEmpty()) {
                return Stall.stopped("topic " + name + " does not exist. Make it again, or drop table " + table);
            } else if (stream.topic.cleaning().compacts() && !stream.spec.isKeyed()) {
                return Stall.stopped("topic " + name + " is now compacted, so append table " + table
                        + " could miss records. Change its cleanup.policy, or drop the table");
            } else if (loss != null) {
                return Continuity.stop(stream.spec, loss.reason());
            }
        }
        return null;
    }

    /** Whether {@link #follow} has anything to do. */
    boolean areBehind(Origin origin) {
        Catalog catalog = link.host.catalog();
        if (catalogVersion < 0 || (catalog.version() != catalogVersion && !isLevel(TopicTables.of(origin), catalog))) {
            return true;
        }
        catalogVersion = catalog.version();
        if (registry != null) {
            registry.tidy();
        }
        return false;
    }

    private boolean isLevel(TopicTables known, Catalog catalog) {
        return known.hasJust(TopicTables.declaredIn(catalog, link.source)) && !known.lacksExpiryOf(catalog);
    }

    /**
     * Takes up the catalog's tables, and gives them as the log is to have them.
     *
     * @param notes gets the rows of errors that say which records a RESYNC has given up
     */
    TopicTables follow(TopicTables known, RowBuilder notes) throws Stall {
        // This node's catalog may be too old to have a table that the log has.
        Catalog heard = link.host.catalog();
        Catalog catalog = known.hasJust(TopicTables.declaredIn(heard, link.source)) ? heard : link.confirmSource();
        TopicTables tables = known.following(TopicTables.declaredIn(catalog, link.source), false, random)
                .withExpiryOf(catalog);
        for (TableStream stream : List.copyOf(streams)) {
            if (tables.find(stream.spec.table().relation()).isEmpty()) {
                stream.close();
                streams.remove(stream);
            }
        }
        Set<String> earlier = new HashSet<>();
        Set<String> joining = new HashSet<>();
        for (TableDef table : tables.readers()) {
            boolean isOpen = find(table.id()).isPresent();
            (isOpen || logged.containsKey(table.id()) ? earlier : joining)
                    .add(TableSpec.of(table).topic());
            if (!isOpen) {
                tables = open(table, tables, notes);
            }
        }
        Set<String> all = topics().stream().map(Brokers.Topic::name).collect(Collectors.toSet());
        joining.removeAll(earlier);
        boolean hasTaken = streams.stream().anyMatch(stream -> stream.place().serial() > 0);
        wholeness.onOtherTopics(all, inheritsParts ? all : hasTaken ? joining : Set.of());
        inheritsParts = false;
        expiring.retainAll(tables.readers().stream().map(TableDef::relation).toList());
        resyncs = link.source.resyncs();
        catalogVersion = catalog.version();
        return Set.copyOf(tables.definitions()).equals(Set.copyOf(known.definitions()))
                ? known
                : tables.after(catalog.revisionOf(link.source));
    }

    @Override
    public void close() {
        streams.forEach(TableStream::close);
        wholeness.close();
        if (registry != null) {
            registry.close();
        }
    }

    private TopicTables open(TableDef table, TopicTables known, RowBuilder notes) throws Stall {
        TableSpec spec = TableSpec.of(table);
        Place last = Objects.requireNonNullElseGet(logged.remove(table.id()), () -> Place.atStartOf(table));
        Optional<Brokers.Topic> described = brokers.topic(spec.topic());
        Continuity found = Continuity.of(spec, last, described.orElse(null), resyncs != link.source.resyncs());
        Brokers.Topic topic = described.orElse(Brokers.Topic.absent(spec.topic(), last.topicId()));
        TopicTables tables = known;
        Place place = found.place();
        if (spec.isKeyed() && !found.accepted().isEmpty()) {
            tables = known.copyingAgain(table, random);
            spec = TableSpec.of(tables.find(table.relation()).orElseThrow());
        }
        long errorsId = tables.errorsOf(table).id();
        for (Continuity.Gap gap : found.accepted()) {
            RecordDecoder.note(notes, errorsId, place.serial(), gap.partition(), gap.offset(), gap.reason());
            place = place.numberedUpTo(place.serial() + 1);
        }
        Registry schemas = spec.needsRegistry() ? registryFor(table) : null;
        long bufferBytes = Math.clamp(
                link.loop.mapMemoryBytes() / 4 / tables.readers().size(), LEAST_BUFFER_BYTES, MOST_BUFFER_BYTES);
        Fetcher fetcher = new Fetcher(
                brokers,
                topic,
                place,
                new Survivors(link, spec, errorsId, place, () -> mayHaveExpired(table)),
                bufferBytes,
                onChange);
        streams.add(new TableStream(link, brokers, spec, errorsId, topic, place, fetcher, wholeness, schemas));
        return tables;
    }

    private void noteExpiry() {
        streams.stream()
                .filter(stream -> stream.spec.isKeyed() && mayHaveExpired(stream.spec.table()))
                .forEach(stream -> expiring.add(stream.spec.table().relation()));
    }

    private boolean mayHaveExpired(TableDef table) {
        return expiring.contains(table.relation())
                || Property.Expiry.of(table.relation(), link.host.catalog()).isPresent();
    }

    private Registry registryFor(TableDef table) throws Stall {
        if (!link.access.hasRegistry()) {
            throw Stall.stopped(
                    "table " + table.qualifiedName() + " needs a registry: give the source one with ALTER SOURCE");
        }
        registry = registry == null ? new Registry(link.access.openRegistry()) : registry;
        return registry;
    }
}

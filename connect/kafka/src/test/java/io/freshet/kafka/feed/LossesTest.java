package io.freshet.kafka.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Stall;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What counts as a loss, and what a RESYNC makes of it. */
class LossesTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private static final Cleaning NEVER = new Cleaning(false, 24 * HOUR);
    private static final Cleaning HOURLY = new Cleaning(true, HOUR);
    private static final Cleaning DAILY = new Cleaning(true, 24 * HOUR);
    private static final TableSpec APPEND = spec(List.of());
    private static final TableSpec UPSERT = spec(List.of(0));

    @Test
    void aResyncAcceptsOnlyALossThatWasLoggedBeforeIt() {
        Brokers.Topic trimmed = topic("a", 8, 9, NEVER);
        Continuity early = Continuity.of(APPEND, readUpTo(5), trimmed, true);
        assertThat(early.accepted()).isEmpty();
        assertThat(Continuity.of(APPEND, early.place(), trimmed, false).place().loss())
                .isNotNull();

        Continuity late = Continuity.of(APPEND, early.place(), trimmed, true);
        assertThat(late.accepted()).extracting(Continuity.Gap::offset).containsExactly(5L);
        assertThat(late.place().loss()).isNull();
        assertThat(late.place().of(0).next()).isEqualTo(8);
    }

    @Test
    void noWaitEndsWhileATopicIsGone() {
        Place stopped = Continuity.of(APPEND, readUpTo(5), null, false).place();
        assertThat(new Places(0, Map.of(1L, stopped), Map.of(), null, null).hasPassed(1, 0, 0))
                .isFalse();
        assertThat(Continuity.of(APPEND, stopped, topic("b", 0, 1, NEVER), false)
                        .place()
                        .loss())
                .isNotNull();
        assertThat(Continuity.of(APPEND, stopped, topic("a", 0, 5, NEVER), false)
                        .place()
                        .loss())
                .isNull();
    }

    @Test
    void aTableThatStartsAtTheEndKnowsTheEpoch() {
        assertThat(readUpTo(5).of(0).mark()).isEqualTo(new Mark(5, 3, null));
    }

    @Test
    void aTruncationGoesByOffsetsInItsOwnPartition() {
        Place stopped = readUpTo(5).with(new Place.Loss("it was emptied", Map.of(0, 5L), 100));
        Truncation truncation = Continuity.of(UPSERT, stopped, topic("a", 0, 9, NEVER), true)
                .place()
                .truncation();

        assertThat(truncation.orderOf(record(0, 4, 101))).isEqualTo(Truncation.Order.BEFORE);
        assertThat(truncation.orderOf(record(0, 6, 100))).isEqualTo(Truncation.Order.AFTER);
        assertThat(truncation.orderOf(record(1, 6, 99))).isEqualTo(Truncation.Order.BEFORE);
        assertThat(truncation.orderOf(record(1, 6, 100))).isEqualTo(Truncation.Order.UNKNOWN);
        assertThat(truncation.orderOf(record(1, 0, 101))).isEqualTo(Truncation.Order.AFTER);
        assertThat(truncation.cutAt(Map.of(0, 5L))).isEqualTo(Truncation.NONE);
    }

    @Test
    void aHoleStopsAnAppendTableWhateverTheTopicsSettingsAreNow() throws Stall {
        assertThat(lossAtHole(APPEND, NEVER, NEVER, 0, 0)).contains("compaction has removed offsets 0 to 1");
    }

    @Test
    void aHoleStopsAnUpsertTableOnceADeleteCouldHaveGone() throws Stall {
        assertThat(lossAtHole(UPSERT, HOURLY, HOURLY, 1000, 1000)).isNull();
        assertThat(lossAtHole(UPSERT, HOURLY, HOURLY, 2 * HOUR, 2 * HOUR)).isNotNull();
        assertThat(lossAtHole(UPSERT, new Cleaning(true, 0), new Cleaning(true, 0), 100, 100))
                .isNotNull();
    }

    @Test
    void theStricterOfATopicsSettingsCounts() throws Stall {
        assertThat(lossAtHole(UPSERT, HOURLY, DAILY, 2 * HOUR, 2 * HOUR)).isNotNull();
        assertThat(lossAtHole(UPSERT, DAILY, HOURLY, 2 * HOUR, 2 * HOUR)).isNotNull();
        assertThat(lossAtHole(UPSERT, HOURLY, NEVER, 2 * HOUR, 2 * HOUR)).isNotNull();
        assertThat(lossAtHole(UPSERT, NEVER, NEVER, 1000, 1000)).contains("settings that it no longer has");
    }

    @Test
    void noOneClockHidesAnOutage() throws Stall {
        assertThat(lossAtHole(UPSERT, HOURLY, HOURLY, 1000, 2 * HOUR)).isNotNull();
        assertThat(lossAtHole(UPSERT, HOURLY, HOURLY, 2 * HOUR, 1000)).isNotNull();
    }

    @Test
    void aHoleInAPartitionsFirstFetchHidesNothingFromANewTable() throws Stall {
        Cleaning atOnce = new Cleaning(true, 0);
        Brokers.Topic topic = topic("a", 0, 9, atOnce);
        Holes holes = new Holes(UPSERT, topic, () -> atOnce, OptionalLong::empty);
        Place empty = Place.in(topic, false);
        Place place =
                holes.levelAt(empty, System.nanoTime() - Duration.ofSeconds(1).toNanos());
        Run first = new Run(0, List.of(), 1, new Mark(5, 0, null), new Run.Hole(4, 0, System.nanoTime(), 9));
        Run second = new Run(0, List.of(), 1, new Mark(5, 0, null), new Run.Hole(4, 3, System.nanoTime(), 9));

        assertThat(holes.lossIn(List.of(first), place, empty)).isNull();
        assertThat(holes.lossIn(List.of(second), place, empty)).isNotNull();
        assertThat(empty.of(0).after(second).cleaned()).isEqualTo(new Place.Cleaned(3, 9));
    }

    /** The hole is in a partition that has been added since. */
    private static @Nullable String lossAtHole(
            TableSpec spec, Cleaning before, Cleaning now, long unreadByWall, long unreadByTicks) throws Stall {
        Holes holes = new Holes(spec, topic("a", 0, 9, now), () -> now, () -> OptionalLong.of(1000 * unreadByTicks));
        Place place = holes.takeUp(readUpTo(5)
                .numberedUpTo(5)
                .levelAt(System.currentTimeMillis() - unreadByWall, new Place.Level(0L, before)));
        long nanos = System.nanoTime();
        Run hole = new Run(1, List.of(), 1, new Mark(2, 0, null), new Run.Hole(0, 0, nanos, 9));
        Place.Loss loss = holes.lossIn(List.of(hole), place, null);
        return loss == null ? null : loss.reason();
    }

    private static Place readUpTo(long end) {
        return Place.in(topic("a", 0, end, NEVER), true);
    }

    private static Brokers.Topic topic(String id, long first, long end, Cleaning cleaning) {
        return new Brokers.Topic("t", id, List.of(first), List.of(end), List.of(3), Set.of(), cleaning);
    }

    private static ConsumerRecord<String, String> record(int partition, long offset, long millis) {
        return new ConsumerRecord<>(
                "t",
                partition,
                offset,
                millis,
                TimestampType.CREATE_TIME,
                0,
                0,
                "",
                "",
                new RecordHeaders(),
                Optional.empty());
    }

    private static TableSpec spec(List<Integer> key) {
        return TableSpec.of(new TableDef(1, "s", "t", List.of(ColumnDef.of("id", SqlType.INT4)), key)
                .with(Upstream.declared(
                        1, 1, new Declaration(Map.of("topic", "t"), Datum.NULL, 2, Declaration.Kind.RECORDS, false))));
    }
}

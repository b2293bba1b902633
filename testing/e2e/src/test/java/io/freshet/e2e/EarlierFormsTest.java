package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.capture.log.CaptureProtocol;
import io.freshet.capture.log.PartCopy;
import io.freshet.capture.log.Spans;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.Part;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.postgres.probe.PrimaryReadings;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** These are the records of release 0.4.1, whose bytes must read as what PostgreSQL's connector makes. */
class EarlierFormsTest {
    private static final Timeline TIMELINE = new Timeline(7_400_000_000_000_000_001L, 3);
    private static final ServerUrl PRIMARY =
            new ServerUrl("a", 5432, "db", "me", "sealed", Map.of("sslmode", "require"));
    private static final ServerUrl STANDBY = new ServerUrl("b", 5433, "db", "me", "sealed", Map.of());

    record Source(
            long id,
            String name,
            List<ServerUrl> servers,
            String publication,
            long describedAt,
            long resyncs,
            @Nullable Boolean held) {}

    record Segment(long id, long layout) {}

    record ReleasedPart(long tag, long content, boolean counted, List<Segment> segments) {}

    record Copy(
            long id,
            long tableId,
            ReleasedPart part,
            boolean beside,
            boolean inTable,
            long since,
            Map<Long, Spans> done,
            long read,
            long rows) {}

    sealed interface Request {}

    @Tag(1)
    record Pair(long id, Timeline timeline, long first, long othersFirst, Visibility visibility, long second)
            implements Request {}

    @Test
    void aSourceIsItsServersAndItsPublication() {
        SourceDef source = PostgresSourceOptions.define(9, "shop", List.of(PRIMARY, STANDBY), "p")
                .resynced()
                .describedAt(80);

        assertAlike(
                SourceDef.class,
                source,
                Source.class,
                new Source(9, "shop", List.of(PRIMARY, STANDBY), "p", 80, 1, null));
        assertAlike(
                SourceDef.class,
                source.paused(),
                Source.class,
                new Source(9, "shop", List.of(PRIMARY, STANDBY), "p", 80, 1, true));
    }

    @Test
    void anotherKindKeepsItsOptions() {
        SourceDef other = new SourceDef(
                9,
                "shop",
                "other",
                PostgresSourceOptions.define(9, "shop", List.of(PRIMARY), "p").options());
        Codec<SourceDef> codec = Codec.of(SourceDef.class);
        assertThat(codec.decode(codec.encode(other))).isEqualTo(other);
    }

    @Test
    void cursorsHistoriesAndReadingsAreTheConnectorsRecords() {
        Mark mark = new Mark(1 << 24, (1 << 24) + 56, -5, 850_000_000_000_000L);
        Visibility visibility = new Visibility(900, List.of(897, 899));

        assertAlike(Cursor.class, mark.toCursor(), Mark.class, mark);
        assertAlike(HistoryId.class, TIMELINE.toId(), Timeline.class, TIMELINE);
        assertAlike(
                CaptureProtocol.Request.class,
                new CaptureProtocol.Judge(4, new PrimaryReadings.Pair(TIMELINE, 100, 108, visibility, 200).encode()),
                Request.class,
                new Pair(4, TIMELINE, 100, 108, visibility, 200));
    }

    @Test
    void aCopyKeepsItsAddresses() {
        Map<Long, Spans> done = Map.of(5L, Spans.NONE.with(0, 64));

        assertAlike(
                PartCopy.class,
                new PartCopy(
                        1,
                        2,
                        new Part(3, 4, true, List.of(new Part.Segment(5, 6))),
                        true,
                        false,
                        7,
                        done,
                        8,
                        9,
                        Map.of()),
                Copy.class,
                new Copy(1, 2, new ReleasedPart(3, 4, true, List.of(new Segment(5, 6))), true, false, 7, done, 8, 9));
    }

    private static <T, R> void assertAlike(Class<T> type, T value, Class<R> releasedType, R released) {
        Codec<T> codec = Codec.of(type);
        byte[] bytes = Codec.of(releasedType).encode(released);

        assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(value);
        assertThat(codec.decode(codec.encode(value))).usingRecursiveComparison().isEqualTo(value);
    }
}

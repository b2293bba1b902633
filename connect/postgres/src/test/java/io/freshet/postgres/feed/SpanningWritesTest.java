package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.expr.SqlType;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpanningWritesTest {
    /** The publication has the oid 5, and transaction 700 made it. */
    private static final String PUBLICATION = "5 700";

    private static final String LISTED_AT_FIRST = "null,null,6 700";
    private static final String LISTED_LATER = "null,null,7 800";

    @Test
    void aLeafIsSparedOnlyIfItsWritersWereLockedOutAndNothingElseChanged() {
        Layout before = layout(table(1, "9 1", leaf(1, LISTED_AT_FIRST, 10)));
        assertThat(SpanningWrites.sparedIn(before, before, Set.of())).isEmpty();
        assertThat(SpanningWrites.sparedIn(before, before, Set.of(1L))).containsExactly(1L);
        assertThat(SpanningWrites.sparedIn(layout(table(1, "9 1", leaf(1, LISTED_AT_FIRST, 11))), before, Set.of()))
                .containsExactly(1L);
        for (Layout.Table changed : List.of(
                table(1, "9 1", leaf(1, LISTED_LATER, 11)),
                table(1, "9 2", leaf(1, LISTED_AT_FIRST, 11)),
                table(2, "9 1", leaf(2, LISTED_AT_FIRST, 11)))) {
            assertThat(SpanningWrites.sparedIn(layout(changed), before, Set.of(1L)))
                    .isEmpty();
        }
    }

    @Test
    void aNewPartitionIsSparedUnlessItHasANewEntry() {
        Layout.Leaf first = leaf(2, "710,3 700 710,null/" + LISTED_AT_FIRST, 10);
        Layout now = layout(table(
                1,
                "",
                first,
                leaf(3, "900,3 700 900,null/" + LISTED_AT_FIRST, 11),
                leaf(4, "900,null,8 901/" + LISTED_AT_FIRST, 12)));
        assertThat(SpanningWrites.sparedIn(now, layout(table(1, "", first)), Set.of()))
                .containsExactly(3L);
    }

    @Test
    void onlyWhatCameAfterASnapshotByDdlThatLocksNoWriterIsRepaired() {
        Followed first = followed(table(1, "", leaf(1, LISTED_AT_FIRST, 10)), 100);
        Followed addedBeforeTheSnapshot = followed(table(2, "9 1", leaf(2, LISTED_LATER, 10)), 100);
        Followed rewritten = followed(table(3, "", leaf(3, LISTED_AT_FIRST, 10)), 200);
        Followed added = followed(table(4, "", leaf(4, LISTED_LATER, 10)), 200);
        Followed relabelled = followed(table(5, "9 1", leaf(5, LISTED_AT_FIRST, 10)), 200);
        assertThat(SpanningWrites.mayHaveMissed(ledger(first, addedBeforeTheSnapshot, rewritten, added, relabelled)))
                .containsExactly(added, relabelled);
        assertThat(SpanningWrites.mayHaveMissed(ledger(added)))
                .as("with nothing to date it by")
                .containsExactly(added);
        assertThat(SpanningWrites.mayHaveMissed(new TableMapping(1, PUBLICATION, List.of(added), null, List.of())))
                .as("with no change since the snapshot")
                .isEmpty();
    }

    @Test
    void aTableThatWasMadeOrRewrittenInTheSameMigrationDatesNoSnapshot() {
        Followed relabelled = followed(table(1, "9 1", leaf(1, "null,null,null", 10)), 200);
        Followed made = followed(table(2, "", leaf(2, "null,null,null", 10)), 200);
        Followed inSchema = followed(table(3, "", leaf(3, "null,6 700 900,null", 10)), 200);
        Followed listed = followed(table(4, "", leaf(4, LISTED_AT_FIRST, 10)), 200);
        Followed rewritten = listed.with(listed.upstream().setAside(200));
        assertThat(SpanningWrites.mayHaveMissed(ledger(relabelled, made, inSchema, rewritten)))
                .containsExactly(relabelled);
    }

    private static TableMapping ledger(Followed... tables) {
        return new TableMapping(1, PUBLICATION, List.of(tables), null, List.of())
                .after(new TableMapping.Alteration(200, null), 0);
    }

    private static Followed followed(Layout.Table table, long since) {
        Upstream upstream = new Upstream(table.oid(), List.of(), 0, 0, false, Upstream.Heirs.NONE, null, null);
        return new Followed(
                table,
                new TableDef(table.oid(), "s", table.name(), List.of(), List.of()).with(upstream),
                null,
                since,
                false);
    }

    private static Layout layout(Layout.Table table) {
        return new Layout(PUBLICATION, List.of(table));
    }

    private static Layout.Leaf leaf(long oid, String stamp, long file) {
        return new Layout.Leaf(oid, stamp, 0, new Layout.Storage(file, 0, false, null), null, null);
    }

    private static Layout.Table table(long oid, String label, Layout.Leaf... leaves) {
        List<String> labels = label.isEmpty() ? List.of() : List.of(label);
        return new Layout.Table(
                oid,
                "public",
                "t" + oid,
                "",
                leaves[0].oid() != oid,
                1,
                0,
                List.of(new Layout.Column("c", 1, SqlType.INT4, 23, "", labels, null, null)),
                List.of(),
                List.of(leaves),
                Stream.of(leaves)
                        .map(leaf -> new Layout.Sender(leaf.oid(), List.of("c")))
                        .toList(),
                List.of(),
                null,
                null,
                null,
                null);
    }
}

package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.codec.Codec;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A node that gets only the encoded deltas has the leader's catalog, in the same order. */
class CatalogDeltaTest {
    private static final Codec<CatalogDelta> DELTAS = Codec.of(CatalogDelta.class);
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));
    private static final TableDef TABLE = new TableDef(10, "a", "t", COLUMNS, List.of(0));

    private final SplittableRandom random = new SplittableRandom(1);
    private Catalog leader = Catalog.empty(List.of("a")).apply(new CatalogChange.CreateTable(TABLE));
    private long ids = 100;

    @Test
    void itFollowsRandomChanges() {
        Catalog follower = leader;
        int switches = 0;
        for (int step = 0; step < 3000; step++) {
            CatalogChange change = anyChange();
            Catalog before = leader;
            try {
                leader = before.apply(change);
            } catch (SqlException _) {
                continue;
            }
            CatalogDelta delta = CatalogDelta.between(before, leader);
            follower = DELTAS.decode(DELTAS.encode(delta)).applyTo(follower);

            assertThat(follower.snapshot()).isEqualTo(leader.snapshot());
            if (change instanceof CatalogChange.SwitchViews && !delta.puts().isEmpty()) {
                assertThat(delta.written()).noneMatch(CatalogEntry.View.class::isInstance);
                switches++;
            }
        }
        assertThat(switches).isGreaterThan(20);
    }

    private CatalogChange anyChange() {
        String name = "v" + random.nextInt(8);
        ViewDef present = leader.view(name).orElse(null);
        Plan plan =
                leader.view("v" + random.nextInt(16)).<Plan>map(ViewDef::scan).orElse(new Plan.TableScan(TABLE));
        long id = ++ids;
        if (present == null) {
            return new CatalogChange.CreateView(new ViewDef(id, name, "", COLUMNS, plan, List.of("a")));
        }
        Replacements replacements = leader.replacements();
        return switch (random.nextInt(6)) {
            case 0 -> new CatalogChange.DropView(present.relation());
            case 1 ->
                new CatalogChange.ReplaceView(
                        new ViewDef(id, name, "query " + id, COLUMNS, plan, List.of("a"), present.relation(), null));
            case 2 ->
                new CatalogChange.CloseSwitches(replacements.switches().stream()
                        .map(drafts -> drafts.stream().map(ViewDef::id).toList())
                        .toList());
            case 3 ->
                new CatalogChange.SwitchViews(
                        id,
                        replacements.drafts().stream()
                                .collect(Collectors.toMap(ViewDef::id, _ -> Frontier.of("a", id))));
            case 4 ->
                new CatalogChange.ForgetRetired(
                        present.since() == null ? 0 : present.since().predecessor());
            default ->
                new CatalogChange.CreateIndex(
                        new IndexDef(id, "i" + id, present.relation(), List.of(new IndexDef.Key("id", false, false))));
        };
    }
}

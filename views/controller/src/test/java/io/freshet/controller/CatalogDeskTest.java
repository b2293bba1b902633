package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.consensus.write.Stamp;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogDeskTest {
    private static final int LIMIT_BYTES = 100_000;

    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));

    private final ControllerState state = new ControllerState(List.of("a"), _ -> {});
    private final List<Runnable> log = new ArrayList<>();
    private final List<CatalogWrites.Reply> replies = new ArrayList<>();

    private CatalogDesk desk = deskWith(LIMIT_BYTES);
    private long requests;

    @Test
    void changesOnTheirWayCountTowardTheLimit() {
        for (int table = 1; table <= 4; table++) {
            send(requests++, Stamp.Attempt.FIRST, create(table));
        }
        commit();
        assertThat(state.catalog().tables()).hasSize(3);
        assertThat(replies.getLast())
                .isInstanceOfSatisfying(
                        CatalogWrites.Refused.class,
                        refused -> assertThat(refused.error().state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void aCatalogPastTheLimitMayShrinkAndThenGrowAgain() {
        IntStream.rangeClosed(1, 3).forEach(table -> write(create(table)));
        desk = deskWith(LIMIT_BYTES / 2);
        assertThat(write(create(4))).isInstanceOf(CatalogWrites.Refused.class);
        assertThat(write(new CatalogChange.DropTable(1), create(4))).isInstanceOf(CatalogWrites.Changed.class);
        IntStream.rangeClosed(2, 4).forEach(table -> write(new CatalogChange.DropTable(table)));
        assertThat(write(create(5))).isInstanceOf(CatalogWrites.Changed.class);
    }

    @Test
    void theFirstSeriesOfBackupsStays() {
        write(new CatalogChange.SetProperty(new Property.Backups(1, 0)));
        write(new CatalogChange.SetProperty(new Property.Backups(2, 0)));
        assertThat(Property.Backups.in(state.catalog())).contains(new Property.Backups(1, 0));
        write(new CatalogChange.SetProperty(new Property.Backups(1, 5)));
        assertThat(Property.Backups.in(state.catalog())).contains(new Property.Backups(1, 5));
    }

    @Test
    void aBackupsDefinitionsPassTheLimit() {
        deskWith(1)
                .write(
                        1,
                        new CatalogWrites.Change(new Stamp(0, 0, Stamp.Attempt.FIRST), List.of(create(1)), null, true),
                        replies::add);
        commit();

        assertThat(replies.getLast()).isInstanceOf(CatalogWrites.Changed.class);
    }

    @Test
    void aChangeThatAnEarlierLeaderLetInIsNotCalledRefused() {
        write(create(1));
        long id = requests - 1;
        desk = deskWith(1);
        send(id, Stamp.Attempt.REPEAT, create(1));
        commit();
        assertThat(replies.getLast()).isInstanceOf(CatalogWrites.Changed.class);
    }

    @Test
    void aDropIsNotMeasuredForItsGuard() {
        write(create(1));
        String name = state.catalog().table(1).orElseThrow().name();
        desk = deskWith(1);
        assertThat(write(new Premise.NameMeans(new QualifiedName("a", name), 2L), new CatalogChange.DropTable(2)))
                .isInstanceOfSatisfying(
                        CatalogWrites.Refused.class,
                        refused -> assertThat(refused.error().state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
        assertThat(write(new Premise.NameMeans(new QualifiedName("a", name), 1L), new CatalogChange.DropTable(1)))
                .isInstanceOf(CatalogWrites.Changed.class);
    }

    private CatalogDesk deskWith(long limitBytes) {
        return new CatalogDesk(state, limitBytes, (command, done) -> log.add(() -> done.accept(state.apply(command))));
    }

    private static CatalogChange create(long id) {
        return new CatalogChange.CreateTable(new TableDef(id, "a", "t".repeat(30_000) + id, COLUMNS, List.of(0)));
    }

    private CatalogWrites.Reply write(CatalogChange... changes) {
        send(requests++, Stamp.Attempt.FIRST, changes);
        commit();
        return replies.getLast();
    }

    private void send(long id, Stamp.Attempt attempt, CatalogChange... changes) {
        desk.write(1, new CatalogWrites.Change(new Stamp(id, 0, attempt), List.of(changes), null, null), replies::add);
    }

    private void commit() {
        while (!log.isEmpty()) {
            log.removeFirst().run();
        }
    }
}

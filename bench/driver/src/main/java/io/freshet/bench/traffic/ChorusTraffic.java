package io.freshet.bench.traffic;

import static io.freshet.bench.data.ChorusData.OPEN;

import io.freshet.bench.data.ChorusData;
import io.freshet.bench.data.Column;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.traffic.Mix.Kind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Chorus's commits. None depends on another, and the tables keep their sizes. */
final class ChorusTraffic implements Commits {
    private static final Statement END_PLAY = Statement.update(Column.PLAY_STATE, Column.PLAY_SECONDS);
    private static final Statement END_PAYMENT = Statement.update(Column.PAYMENT_STATE);
    private static final int SECONDS_PER_DAY = 86_400;
    /** The time of day follows the commits, not a clock, so that a seed always gives the same rows. */
    private static final int COMMITS_PER_SECOND = 100;

    private final ChorusData data;
    private final Map<Table, LockedTable> tables = new EnumMap<>(Table.class);
    private final Mix mix;
    private long commits;

    ChorusTraffic(ChorusData data) {
        this.data = data;
        data.workload().tables().forEach(table -> tables.put(table, new LockedTable(data.rows(table), data.random())));
        mix = new Mix(
                insert(2400, Table.PLAYS, () -> data.addPlay(OPEN, now())),
                new Kind(2400, () -> end(END_PLAY, data.finalState(), data.secondsPlayed())),
                new Kind(2400, () -> deleteEnded(Column.PLAY_STATE)),
                insert(400, Table.RATINGS, data::addRating),
                change(200, Column.RATING_STARS, 1, 5),
                new Kind(400, this::deleteRating),
                insert(300, Table.PAYMENTS, () -> data.addPayment(OPEN)),
                new Kind(300, () -> end(END_PAYMENT, data.finalState())),
                new Kind(300, () -> deleteEnded(Column.PAYMENT_STATE)),
                change(400, Column.LISTENER_PLAN, 0, ChorusData.PLANS - 1),
                change(100, Column.LISTENER_COUNTRY, 0, ChorusData.COUNTRIES - 1),
                change(300, Column.TRACK_SECONDS, 60, ChorusData.MAX_SECONDS - 1),
                change(95, Column.TRACK_GENRE, 0, ChorusData.GENRES - 1),
                change(5, Column.ARTIST_LABEL, 0, ChorusData.LABELS - 1));
    }

    @Override
    public Workload workload() {
        return Workload.CHORUS;
    }

    @Override
    public double scheduledShare() {
        return 1;
    }

    @Override
    public synchronized Commit next() {
        Commit commit = null;
        while (commit == null) {
            commit = mix.draw(data.random());
        }
        return commit;
    }

    @Override
    public synchronized List<Commit> acknowledge(Commit commit) {
        commits++;
        commit.changes().forEach(change -> table(change.table()).acknowledged(change));
        return List.of();
    }

    private Kind insert(int perSecond, Table table, IntSupplier addRow) {
        return new Kind(perSecond, () -> Commit.of(table(table).inserted(addRow.getAsInt())));
    }

    /** Gives one row another value from {@code least} to {@code most}. */
    private Kind change(int perSecond, Column column, int least, int most) {
        LockedTable table = table(column.table());
        Statement update = Statement.update(column);
        return new Kind(
                perSecond,
                () -> table.withRow(_ -> true, slot -> {
                    int value = data.random().nextInt(least, most);
                    return Commit.of(table.update(slot, update, value >= table.get(slot, column) ? value + 1 : value));
                }));
    }

    /** Ends an open row, by a statement whose first column is the state. */
    private @Nullable Commit end(Statement update, int... values) {
        LockedTable table = table(update.table());
        Column state = update.parameters().getFirst();
        return table.withRow(
                slot -> table.get(slot, state) == OPEN, slot -> Commit.of(table.update(slot, update, values)));
    }

    private @Nullable Commit deleteEnded(Column state) {
        LockedTable table = table(state.table());
        return table.withRow(slot -> table.get(slot, state) != OPEN, slot -> Commit.of(table.delete(slot)));
    }

    private @Nullable Commit deleteRating() {
        LockedTable ratings = table(Table.RATINGS);
        return ratings.withRow(_ -> true, slot -> Commit.of(ratings.delete(slot)));
    }

    private int now() {
        return SECONDS_PER_DAY + (int) (commits / COMMITS_PER_SECOND);
    }

    private LockedTable table(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }
}

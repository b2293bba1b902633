package io.freshet.bench.verify;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.ObjLongConsumer;

/** Rows with signed counts. A row is its values' text forms with tabs between them, and {@code \N} for a null. */
public final class Bag implements Seen {
    private final Object2LongOpenHashMap<String> counts;

    public Bag() {
        this(new Object2LongOpenHashMap<>());
    }

    private Bag(Object2LongOpenHashMap<String> counts) {
        this.counts = counts;
    }

    public static Bag of(ResultSet result) throws SQLException {
        Bag bag = new Bag();
        int width = result.getMetaData().getColumnCount();
        while (result.next()) {
            StringJoiner row = new StringJoiner("\t");
            for (int i = 1; i <= width; i++) {
                row.add(Objects.requireNonNullElse(result.getString(i), "\\N"));
            }
            bag.add(row.toString(), 1);
        }
        return bag;
    }

    public void add(String row, long count) {
        if (counts.addTo(row, count) + count == 0) {
            counts.removeLong(row);
        }
    }

    public void addAll(Bag other, int sign) {
        other.counts.object2LongEntrySet().fastForEach(entry -> add(entry.getKey(), sign * entry.getLongValue()));
    }

    public void forEach(ObjLongConsumer<String> action) {
        counts.object2LongEntrySet().fastForEach(entry -> action.accept(entry.getKey(), entry.getLongValue()));
    }

    public Bag copy() {
        return new Bag(counts.clone());
    }

    /** Gives up its room too. A subscriber clears one at every frontier, which once held its whole snapshot. */
    public void clear() {
        counts.clear();
        counts.trim(Hash.DEFAULT_INITIAL_SIZE * 2);
    }

    public int distinctRows() {
        return counts.size();
    }

    /** The first rows in alphabetical order, each after its signed count. */
    List<String> examples(int limit) {
        return counts.keySet().stream()
                .sorted()
                .limit(limit)
                .map(row -> "%+d (%s)".formatted(counts.getLong(row), row.replace("\t", ", ")))
                .toList();
    }
}

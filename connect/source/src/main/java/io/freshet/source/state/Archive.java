package io.freshet.source.state;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.storage.SpillingMap;
import org.jspecify.annotations.Nullable;

/**
 * What is left of dropped tables, in a map that spills. A gateway may bring a plan of one at any later time, and readers of
 * the log need its columns.
 */
final class Archive {
    private static final Codec<Remains> CODEC = Codec.of(Remains.class);

    final SpillingMap entries;

    record Remains(@Nullable TableDef definition, boolean purged) {}

    Archive(SpillingMap entries) {
        this.entries = entries;
    }

    void add(Table table) {
        entries.put(key(table.id()), Slice.of(CODEC.encode(new Remains(table.definition(), table.isPurged()))));
    }

    /** A retired table with no rows, which is made afresh each time. Null if there is none of this id. */
    @Nullable
    Table find(long id) {
        Slice entry = entries.get(key(id));
        if (entry == null) {
            return null;
        }
        Remains remains = CODEC.decode(entry.toBytes());
        Table table = new Table(id);
        table.retire();
        if (remains.definition() != null) {
            table.define(remains.definition());
        }
        if (remains.purged()) {
            table.purge();
        }
        return table;
    }

    private static Slice key(long id) {
        return Slice.of(new RowBuilder().addWord(id));
    }
}

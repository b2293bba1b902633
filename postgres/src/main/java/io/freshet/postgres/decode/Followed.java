package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A published table, and its counterpart in Freshet, whose visible columns have the same names.
 *
 * @param earlier how the table was where the log stood when it was last described, if that was otherwise. Changes of that
 *     shape, and of any in between, may be still to come.
 */
public record Followed(Layout.Table published, TableDef table, Layout.@Nullable Table earlier) {
    public long id() {
        return table.id();
    }

    /** The names of the columns that are copied. */
    public List<String> columnNames() {
        return table.visibleColumns().stream().map(ColumnDef::name).toList();
    }

    public Upstream upstream() {
        return Check.notNull(table.upstream(), "the table's upstream");
    }

    public boolean isCopying() {
        return upstream().copiedAt() == Upstream.COPYING;
    }

    public Followed with(Upstream other) {
        return new Followed(published, table.with(other), earlier);
    }
}

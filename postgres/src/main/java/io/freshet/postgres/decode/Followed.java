package io.freshet.postgres.decode;

import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.server.Layout;
import java.util.List;

/** A published table, and its counterpart in Freshet. */
public record Followed(Layout.Table published, TableDef table) {
    /** The names of the columns that are copied. */
    public List<String> columnNames() {
        return table.visibleColumns().stream().map(ColumnDef::name).toList();
    }
}

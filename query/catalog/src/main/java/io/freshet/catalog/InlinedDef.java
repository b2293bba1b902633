package io.freshet.catalog;

import io.freshet.core.codec.Tag;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.Objects;

/** An object that stands for a query, and that no worker computes by itself. */
public sealed interface InlinedDef {
    long id();

    QualifiedName name();

    /** Its results, as they were when it was written. */
    List<ColumnDef> columns();

    InlinedQuery query();

    InlinedDef with(QualifiedName name, InlinedQuery query);

    /** Whether what it reads is read with its user's rights, and not with its owner's. */
    boolean asInvoker();

    /** Whether a definition that has just been written has this one's query, with the same meanings and results. */
    default boolean isWrittenAs(InlinedDef other) {
        InlinedQuery own = query();
        InlinedQuery its = other.query();
        return columns().equals(other.columns())
                && asInvoker() == other.asInvoker()
                && own.sql().equals(its.sql())
                && !its.wording().mayFixTime()
                && own.references().equals(its.references())
                && own.wording().mentions().equals(its.wording().mentions())
                && Objects.equals(own.timeZone(), its.timeZone());
    }

    @Tag(1)
    record PlainView(long id, QualifiedName name, List<ColumnDef> columns, InlinedQuery query, boolean asInvoker)
            implements InlinedDef {
        @Override
        public InlinedDef with(QualifiedName newName, InlinedQuery newQuery) {
            return new PlainView(id, newName, columns, newQuery, asInvoker);
        }
    }

    /**
     * A function in SQL.
     *
     * @param writtenName the name by which its body may qualify its parameters
     * @param quoted whether its body was a string, whose literals are read anew at each call
     * @param header its parameters, result type and options, as SQL
     */
    @Tag(2)
    record Function(
            long id,
            QualifiedName name,
            String writtenName,
            List<ColumnDef> parameters,
            List<ColumnDef> columns,
            boolean returnsSet,
            boolean strict,
            boolean quoted,
            String header,
            InlinedQuery query)
            implements InlinedDef {
        @Override
        public InlinedDef with(QualifiedName newName, InlinedQuery newQuery) {
            return new Function(
                    id, newName, writtenName, parameters, columns, returnsSet, strict, quoted, header, newQuery);
        }

        @Override
        public boolean asInvoker() {
            return true;
        }

        public List<SqlType> signature() {
            return ColumnDef.types(parameters);
        }
    }
}

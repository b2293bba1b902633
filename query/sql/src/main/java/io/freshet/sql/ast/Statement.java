package io.freshet.sql.ast;

import io.freshet.catalog.IndexDef;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One SQL statement. A {@link Command} is complete as it stands. All others are bound against a catalog. */
public sealed interface Statement permits Command, Statement.Unbound {
    /** A statement that names things in the catalog. */
    sealed interface Unbound extends Statement
            permits SourceStatement,
                    SinkStatement,
                    Access,
                    Source,
                    Insert,
                    Update,
                    Delete,
                    Truncate,
                    CreateTable,
                    CreateRollup,
                    AlterTable,
                    CreateView,
                    CreateIndex,
                    CreateSchema,
                    CreatePlainView,
                    CreateFunction,
                    Refresh,
                    ObjectStatement,
                    ExplainView,
                    ExplainQuery,
                    ExplainCreate,
                    CopyIn,
                    CopyOut,
                    DeclareCursor {}

    /** A statement whose rows COPY or a cursor can take. */
    sealed interface Source extends Unbound {}

    record Select(Query query) implements Source {}

    /** INSERT. DEFAULT VALUES is a VALUES list of one empty row. */
    record Insert(
            Query.With with,
            From.Relation table,
            List<String> columns,
            Query rows,
            @Nullable OnConflict onConflict,
            List<Query.Item> returning)
            implements Unbound {}

    /** DO UPDATE, or with no assignments DO NOTHING. The target is a list of columns, a constraint, or absent. */
    record OnConflict(
            List<String> columns,
            @Nullable String constraint,
            List<Assignment> assignments,
            @Nullable Expression where) {}

    record Update(
            Query.With with,
            From.Relation table,
            List<Assignment> assignments,
            List<From> from,
            @Nullable Expression where,
            List<Query.Item> returning)
            implements Unbound {}

    record Assignment(String column, Expression value) {}

    record Delete(
            Query.With with,
            From.Relation table,
            List<From> using,
            @Nullable Expression where,
            List<Query.Item> returning)
            implements Unbound {}

    record Truncate(List<Name> tables, boolean restartsIdentity) implements Unbound {}

    /** CREATE TABLE, with each PRIMARY KEY that it declares, and the options after WITH. */
    record CreateTable(
            Name name,
            boolean ifNotExists,
            List<Column> columns,
            List<PrimaryKey> primaryKeys,
            Map<String, String> options)
            implements Unbound {}

    /** CREATE TABLE ... ON EXPIRY AS, with the text of its query as it was written. */
    record CreateRollup(Name name, boolean ifNotExists, Map<String, String> options, Query query, String text)
            implements Unbound {}

    record PrimaryKey(@Nullable String name, List<String> columns) {}

    record Column(
            String name,
            TypeName type,
            boolean notNull,
            @Nullable Expression defaultValue,
            @Nullable String collation) {}

    record AlterTable(Name name, boolean ifExists, List<Alteration> alterations) implements Unbound {}

    /** One action of ALTER TABLE. */
    sealed interface Alteration {}

    record AddColumn(Column column, boolean ifNotExists) implements Alteration {}

    record AddKey(PrimaryKey key) implements Alteration {}

    record SetOptions(Map<String, String> options) implements Alteration {}

    record ResetOptions(List<String> options) implements Alteration {}

    /** SET DEFAULT, or with no value DROP DEFAULT. */
    record SetDefault(String column, @Nullable Expression value) implements Alteration {}

    record DropColumn(String name, boolean ifExists, boolean cascade) implements Alteration {}

    /** CREATE MATERIALIZED VIEW, with the text of its query as it was written. */
    record CreateView(
            Name name,
            boolean orReplace,
            boolean ifNotExists,
            List<String> columns,
            boolean isCausal,
            Query query,
            String text)
            implements Unbound {}

    record CreateIndex(
            @Nullable String name, boolean ifNotExists, Name view, List<IndexDef.Key> keys, List<String> included)
            implements Unbound {}

    record ExplainView(Name view) implements Unbound {}

    record ExplainQuery(Select query, boolean analyze) implements Unbound {}

    record ExplainCreate(CreateView view) implements Unbound {}

    record CreateSchema(@Nullable String name, boolean ifNotExists, String owner) implements Unbound {}

    record CreatePlainView(Name name, boolean orReplace, List<String> columns, boolean asInvoker, String text)
            implements Unbound {}

    /**
     * CREATE FUNCTION.
     *
     * @param quoted whether the body was a string
     * @param text the body, as a query
     */
    record CreateFunction(Name name, boolean orReplace, FunctionHeader header, boolean quoted, String text)
            implements Unbound {}

    record Refresh(Name view) implements Unbound {}

    record CopyIn(Name table, List<String> columns, List<CopyOption> options) implements Unbound {}

    record CopyOut(Source rows, List<CopyOption> options) implements Unbound {}

    record Subscribe(
            Name view, @Nullable Expression where, @Nullable Expression after) implements Source {}

    /** {@code SUBSCRIBE (SELECT ...)}. */
    record SubscribeQuery(Query query, @Nullable Expression after) implements Source {}

    record DeclareCursor(String name, boolean binary, boolean withHold, Source rows) implements Unbound {}
}

package io.freshet.sql.bind;

import io.freshet.catalog.InlinedDef;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.TypeName;
import java.util.List;

/** Hears what the parts of a text are bound to. It may hear of one several times, and of those in the bodies of functions. */
interface Transcript {
    Transcript NONE = new Transcript() {};

    /** An item of FROM, with its names as they are under its alias. */
    default void item(From item, Namespace names) {}

    /** The columns that a table is about to offer, under their present names. */
    default void table(TableDef table, List<Field> fields) {}

    /** One that {@code USING} or {@code NATURAL} compares. */
    default void joinedOn(Expr column) {}

    default void column(Expression.ColumnName column, Scope scope, Expr value) {}

    /** A name or {@code name.*} that stands for a whole row. */
    default void row(Expression written, Namespace.Range range) {}

    /** A star that stands for columns, whose names count only in a select list. */
    default void star(Expression.Star star, Scope scope, boolean isInSelectList) {}

    /** One without an alias. */
    default void result(Query.Item item, String name) {}

    default void string(Expression.Text written, Expr value) {}

    /** A literal names an object, a label or a time, which is called this today. */
    default void named(Expr literal, String name) {}

    /** A literal of {@code regrole}, which only an earlier release could store. */
    default void roleByName(Expr literal) {}

    /** After its operand. */
    default void cast(Expression.Cast cast) {}

    default void type(TypeName name, SqlType type) {}

    default void call(Name name, List<Expression> arguments) {}

    /** The call is of a function that CREATE FUNCTION has made. */
    default void chose(Name name, InlinedDef.Function function, List<Expr> arguments) {}

    /** A part that can't be bound any more, and that nothing needs. */
    default void dead(Expression part, SqlType type) {}

    default void dead(Query.CommonTable table) {}
}

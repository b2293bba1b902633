package io.freshet.sql.bind;

import io.freshet.catalog.Wording;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the FROM items of one query level. */
final class FromBinder {
    private final Context context;
    private final Scope scope;

    FromBinder(Context context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Input bind(List<From> items) {
        return scope.level().within(Clause.FROM, () -> {
            Input all = null;
            for (From item : items) {
                Input next = bind(item, all == null ? Namespace.EMPTY : all.names());
                all = all == null ? next : product(all, next);
            }
            return all == null ? Input.NONE : all;
        });
    }

    Input product(Input left, Input right) {
        Namespace names = left.names().plus(right.names());
        return new Input(
                context.subqueries.join(JoinKind.INNER, left.rel(), right.rel(), Exprs.TRUE),
                names,
                Orders.ofJoin(left, right, context));
    }

    /** Binds an item. If it is LATERAL, it sees the names of the items {@code before} it. */
    private Input bind(From item, Namespace before) {
        Input input = switch (item) {
            case From.Relation relation ->
                own(
                        relation(
                                relation.name(),
                                relation.heirs(),
                                relation.alias() == null ? Wording.Use.RELATION : Wording.Use.RELATION_WITH_ALIAS),
                        relation.alias());
            case From.Derived derived ->
                own(derived(derived, derived.lateral() ? scope.seeing(before) : scope), derived.alias());
            case From.TableFunction function ->
                own(new TableFunctions(context, scope.seeing(before)).bind(function), function.alias());
            case From.Joined join -> join(join, before);
        };
        context.transcript.item(item, input.names());
        return input;
    }

    private Input own(Input input, From.@Nullable Alias alias) {
        scope.level().addInputs(input.rel());
        context.rows.noteItem(input);
        return input.as(alias);
    }

    private Input relation(Name name, From.Heirs heirs, Wording.Use use) {
        CommonTable table = name.schema() == null ? scope.table(name.name()) : null;
        if (table != null) {
            return table.reference();
        }
        Relations relations = new Relations(context);
        boolean only = heirs == From.Heirs.NONE
                || (heirs == From.Heirs.PARTITIONS
                        && relations
                                .findTable(name)
                                .filter(found -> found.heirs().partitioned())
                                .isEmpty());
        Input relation = relations.scan(name, only, use);
        context.rows.noteRelation(relation.names().fields(), relation.names().fields());
        return relation;
    }

    private Input derived(From.Derived derived, Scope visible) {
        return new QueryBinder(context).bind(derived.query(), visible).toInput(context, null);
    }

    private Input join(From.Joined join, Namespace before) {
        Input left = bind(join.left(), before);
        Input right = bind(
                join.right(),
                new Namespace(
                        Lists.concat(before.ranges(), left.names().ranges()),
                        Lists.concat(before.fields(), left.names().fields())));
        Namespace both = left.names().plus(right.names());
        Matching matching = switch (join.condition()) {
            case From.On(Expression predicate) -> on(predicate, join.keeps(), both);
            case From.Using(List<String> columns) -> using(columns, join.keeps(), left.names(), right.names());
            case From.Natural _ ->
                using(
                        commonNames(left.names().fields(), right.names().fields()),
                        join.keeps(),
                        left.names(),
                        right.names());
        };
        Rel rel = join(join.keeps(), left.rel(), right.rel(), matching.condition);
        context.rows.noteJoin(join.keeps(), left.rel(), right.rel());
        Namespace names = new Namespace(both.ranges(), matching.fields).as(join.alias());
        if (join.alias() != null) {
            context.rows.noteJoinAlias(names.ranges().getFirst());
        }
        return new Input(
                rel,
                names,
                join.keeps() == From.Side.RIGHT
                        ? Orders.ofJoin(right, left, context)
                        : Orders.ofJoin(left, right, context));
    }

    private Rel join(From.Side keeps, Rel left, Rel right, Expr condition) {
        if ((keeps == From.Side.RIGHT || keeps == From.Side.BOTH) && right.dependsOn(left.columnSet())) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        return switch (keeps) {
            case NEITHER -> context.subqueries.join(JoinKind.INNER, left, right, condition);
            case LEFT -> context.subqueries.join(JoinKind.LEFT, left, right, condition);
            case RIGHT -> context.subqueries.join(JoinKind.LEFT, right, left, condition);
            case BOTH -> context.subqueries.join(JoinKind.FULL, left, right, condition);
        };
    }

    /** A join's condition, and the fields that the join shows. */
    private record Matching(Expr condition, List<Field> fields) {}

    private Matching on(Expression predicate, From.Side keeps, Namespace both) {
        ExpressionBinder expressions = new ExpressionBinder(context, scope.seeing(both));
        scope.level().inFullJoin = keeps == From.Side.BOTH;
        Expr condition = scope.level().within(Clause.JOIN, () -> expressions.conjunction(predicate, "JOIN/ON"));
        scope.level().inFullJoin = false;
        return new Matching(condition, both.fields());
    }

    static List<String> commonNames(List<Field> left, List<Field> right) {
        List<String> rightNames = Field.names(right);
        return Field.names(left).stream()
                .filter(rightNames::contains)
                .distinct()
                .toList();
    }

    private Matching using(List<String> columns, From.Side keeps, Namespace left, Namespace right) {
        List<Expr> conditions = new ArrayList<>();
        List<Field> fields = new ArrayList<>();
        for (String name : columns) {
            if (Field.names(fields).contains(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            Expr leftValue = usingColumn(left, name, "left");
            Expr rightValue = usingColumn(right, name, "right");
            List.of(leftValue, rightValue).forEach(context.transcript::joinedOn);
            fields.add(new Field(name, merge(keeps, leftValue, rightValue)));
            conditions.add(context.resolver.operator("=", leftValue, rightValue));
        }
        Lists.concat(left.fields(), right.fields()).stream()
                .filter(field -> !columns.contains(field.name()))
                .forEach(fields::add);
        return new Matching(Exprs.and(conditions), fields);
    }

    /** The one column that USING shows for two. An inner join takes whichever needs no cast, as PostgreSQL does, and one side's column keeps its own collation. */
    private Expr merge(From.Side keeps, Expr left, Expr right) {
        SqlType type = context.resolver.commonType(
                "JOIN/USING", List.of(ExplicitCollations.typeOf(left), ExplicitCollations.typeOf(right)));
        List<Expr> values = new QueryBinder(context)
                .cast(
                        List.of(left, right),
                        Lists.map(
                                List.of(left, right),
                                side -> keeps == From.Side.BOTH
                                        ? type
                                        : type.with(side.type().scalar().collated())));
        return switch (keeps) {
            case NEITHER ->
                values.getFirst() instanceof Column || !(values.getLast() instanceof Column)
                        ? values.getFirst()
                        : values.getLast();
            case LEFT -> values.getFirst();
            case RIGHT -> values.getLast();
            case BOTH -> new Expr.Coalesce(values, type);
        };
    }

    private static Expr usingColumn(Namespace side, String name, String which) {
        Field field = Namespace.find(side.fields(), name);
        if (field == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" specified in USING clause does not exist in " + which + " table");
        }
        return field.value();
    }
}

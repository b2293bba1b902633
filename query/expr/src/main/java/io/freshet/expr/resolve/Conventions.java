package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's values mean where nothing in them says.
 *
 * @param zone the time zone; null for UTC
 * @param collation the default collation, or what several agree on; null for C
 * @param currency that of {@code money}; null for the C locale's
 * @param writtenFor the enums as they were when the statement was written, if that was before now
 * @param encoding that of a database which it reads, if that is not UTF-8
 * @param origins null unless the databases that it reads have different default collations
 */
public record Conventions(
        @Nullable String zone,
        @Nullable Collation collation,
        TypeDetail.@Nullable Currency currency,
        List<TypeDetail.Enumeration> writtenFor,
        @Nullable String encoding,
        @Nullable Origins origins) {
    /** Tells which databases a value is made from. */
    @FunctionalInterface
    public interface Origins {
        /** For databases whose default is C, which gives way to any other's. */
        Collated IN_C = new Collated(Collation.C, Collated.Strength.SHARED);

        /** Their default collation, or null if there are none. */
        @Nullable
        Collated defaultOf(Expr value);
    }

    public static final Conventions PLAIN = inZone(null);

    public Conventions(@Nullable String zone, @Nullable Collation collation, TypeDetail.@Nullable Currency currency) {
        this(zone, collation, currency, List.of(), null, null);
    }

    public static Conventions inZone(@Nullable String zone) {
        return new Conventions(zone, null, null);
    }

    Conventions movedTo(@Nullable String otherZone) {
        return new Conventions(otherZone, collation, currency, writtenFor, encoding, origins);
    }

    Conventions writtenFor(List<TypeDetail.Enumeration> enums) {
        return new Conventions(zone, collation, currency, enums, encoding, origins);
    }

    /** Reads a literal. As in a view of PostgreSQL's, a label stands for the same value after it has been renamed. */
    Datum parse(String text, SqlType type) {
        TypeDetail detail = type.scalar().detail();
        for (TypeDetail.Enumeration written : writtenFor) {
            if (detail instanceof TypeDetail.Enumeration now && written.isVersionOf(now)) {
                UnaryOperator<Datum> renamed = label ->
                        label.isNull() ? label : ValueType.of(type.scalar()).parse(written.labelIn(now, label.text()));
                Datum value = ValueType.of(type.storedAs()).parse(text);
                return type.isArray() ? ArrayValues.map(value, renamed) : renamed.apply(value);
            }
        }
        return ValueType.of(type.inZone(zone)).parse(Spellings.matterTo(type) ? Spellings.respell(text, type) : text);
    }

    /** The type of a value that is made from nothing that has a collation or a currency. */
    public SqlType complete(SqlType type) {
        return complete(type, List.of());
    }

    /** The type of a value that is made from these: it has their collation and currency, unless it has its own. */
    SqlType complete(SqlType type, List<Expr> operands) {
        SqlType collated =
                type.isCollatable() && type.scalar().collated() == null ? type.with(collationOf(operands)) : type;
        return collated.scalar().detail() == null ? withDetailOf(collated, operands) : collated;
    }

    /** The collation of a function's result, if its operands don't decide it. An encoding is a {@code name}, which is in C. */
    @Nullable
    Collated ofResult(String function) {
        return (collation != null || origins != null) && function.equals("convert_from")
                ? new Collated(Collation.C, Collated.Strength.IMPLICIT)
                : null;
    }

    @Nullable
    Collated collationOf(List<Expr> operands) {
        Collated met = null;
        for (Expr operand : operands) {
            Collated own = operand.type().scalar().collated();
            met = Collated.meet(met, own != null && operand instanceof Expr.Column ? own.asColumn() : own);
        }
        if (met != null && met.strength() != Collated.Strength.SHARED) {
            return met;
        }
        return operands.stream().anyMatch(operand -> isInC(operand.type()) && isStored(operand))
                ? null
                : defaultOf(operands);
    }

    /** Whether text of this type keeps C beside text that comes from no database. */
    private boolean isInC(SqlType type) {
        return origins != null && type.isCollatable() && type.scalar().collated() == null;
    }

    private static boolean isStored(Expr operand) {
        return Exprs.anyMatch(operand, Expr.Column.class::isInstance);
    }

    /** The type of a column that takes values of these types, of which it is the common one. */
    SqlType uniting(SqlType common, List<SqlType> types) {
        Collated met = common.scalar().collated();
        return (met == null || met.strength() == Collated.Strength.SHARED)
                        && types.stream().anyMatch(this::isInC)
                ? common.with(null)
                : origins != null && !common.isCollatable() && types.contains(common) ? common : complete(common);
    }

    /** The default collation of the databases that these come from, or else the statement's. */
    @Nullable
    Collated defaultOf(List<Expr> operands) {
        if (origins == null) {
            return collation == null ? null : new Collated(collation, Collated.Strength.DEFAULT);
        }
        Collated met = null;
        for (Expr operand : operands) {
            met = Collated.meet(met, origins.defaultOf(operand));
        }
        if (met == null) {
            return collation == null ? null : new Collated(collation, Collated.Strength.SHARED);
        }
        return met.equals(Origins.IN_C) ? null : met;
    }

    /** With the currency or the database's collation of the first operand of its kind that has one. */
    SqlType withDetailOf(SqlType type, List<Expr> operands) {
        TypeKind kind = type.scalar().kind();
        if (kind != TypeKind.MONEY && kind != TypeKind.CITEXT && kind != TypeKind.JSONB) {
            return type;
        }
        Collated home = defaultOf(operands);
        TypeDetail ofDatabase = home == null ? null : new TypeDetail.DatabaseCollation(home.collation());
        return type.withDetail(operands.stream()
                .filter(operand -> origins == null || home != null || kind == TypeKind.MONEY || isStored(operand))
                .map(operand -> operand.type().scalar())
                .filter(other -> other.kind() == kind)
                .map(SqlType::detail)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(kind == TypeKind.MONEY ? currency : ofDatabase));
    }

    /** The operands of one operation, all with the collation that it follows. */
    List<Expr> align(List<Expr> operands) {
        Collated common = collationOf(operands);
        return operands.stream()
                .map(operand -> {
                    SqlType type = withDetailOf(operand.type(), operands);
                    if (!type.isSameType(operand.type())) {
                        throw SqlException.unsupported(
                                "mixing amounts of money in different currencies, without ::numeric,");
                    }
                    return relabel(
                            operand,
                            type.collation().equals(SqlType.TEXT.with(common).collation()) ? type : type.with(common));
                })
                .toList();
    }

    /** The same value, as a type that differs only in its collation or detail. */
    static Expr relabel(Expr value, SqlType type) {
        if (value.type().equals(type)) {
            return value;
        }
        return value instanceof Expr.Literal literal
                ? new Expr.Literal(literal.value(), type)
                : new Expr.Cast(value, type, false);
    }
}

package io.freshet.expr;

import io.freshet.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** The operator of an {@link Expr.Compare}. The last two treat NULL as a value and never give NULL. */
public enum Comparison {
    @Tag(1)
    EQUAL("="),
    @Tag(2)
    NOT_EQUAL("<>"),
    @Tag(3)
    LESS("<"),
    @Tag(4)
    LESS_OR_EQUAL("<="),
    @Tag(5)
    GREATER(">"),
    @Tag(6)
    GREATER_OR_EQUAL(">="),
    @Tag(7)
    NOT_DISTINCT("IS NOT DISTINCT FROM"),
    @Tag(8)
    DISTINCT("IS DISTINCT FROM");

    private final String symbol;

    Comparison(String symbol) {
        this.symbol = symbol;
    }

    /** The operator written so, if it is one of the six with a symbol. */
    public static @Nullable Comparison ofSymbol(String symbol) {
        for (Comparison comparison : values()) {
            if (comparison.symbol.equals(symbol)) {
                return comparison;
            }
        }
        return symbol.equals("!=") ? NOT_EQUAL : null;
    }

    public String symbol() {
        return symbol;
    }

    /** Whether it holds of two values, given the sign of their order. */
    public boolean holds(int order) {
        return switch (this) {
            case EQUAL, NOT_DISTINCT -> order == 0;
            case NOT_EQUAL, DISTINCT -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
        };
    }

    /** Whether a NULL operand makes the result NULL. */
    public boolean isStrict() {
        return this != DISTINCT && this != NOT_DISTINCT;
    }

    /** The operator that gives the same result with the operands swapped. */
    public Comparison flipped() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> this;
        };
    }

    /** The operator that gives NOT of this one's result. */
    public Comparison negated() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> GREATER;
            case GREATER -> LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> LESS;
            case NOT_DISTINCT -> DISTINCT;
            case DISTINCT -> NOT_DISTINCT;
        };
    }

    /** Whether it is one of {@code <}, {@code <=}, {@code >} and {@code >=}. */
    public boolean isInequality() {
        return holds(-1) != holds(1);
    }
}

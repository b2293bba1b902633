package io.freshet.expr;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import io.freshet.expr.locale.Collations;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A string's collation, and how firmly it has it when it meets a string with another. */
public record Collated(Collation collation, Strength strength) {
    /** Weakest first. A string without any is weaker still, and has the collation C. */
    public enum Strength {
        /** What several followed databases agree on, for text that comes from none of them. */
        @Tag(4)
        SHARED,
        /** That of a followed database. */
        @Tag(1)
        DEFAULT,
        /** A column's own. */
        @Tag(2)
        IMPLICIT,
        /** From a COLLATE clause. */
        @Tag(3)
        EXPLICIT
    }

    /** Whether a column or a clause gave it, and not a database. */
    public boolean isOwn() {
        return strength.compareTo(Strength.IMPLICIT) >= 0;
    }

    public boolean isConflict() {
        return collation.order().provider() == Collation.Provider.CONFLICT;
    }

    /** As a subquery's result has it, seen from outside. */
    public Collated asColumn() {
        return strength == Strength.EXPLICIT ? new Collated(collation, Strength.IMPLICIT) : this;
    }

    /** The collation of an operation on two strings, by "Collation Support" in PostgreSQL's manual. */
    public static @Nullable Collated meet(@Nullable Collated left, @Nullable Collated right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        if (left.strength != right.strength) {
            return left.strength.compareTo(right.strength) > 0 ? left : right;
        }
        if (left.equals(right) || right.isOwnCopyOf(left)) {
            return left;
        }
        return left.isOwnCopyOf(right) ? right : left.conflictWith(right);
    }

    /** Whether this is Freshet's own collation of that name, and the other a server's, whose version and disputes then count. */
    private boolean isOwnCopyOf(Collated other) {
        return collation.name().equals(other.collation.name())
                && other.collation.deterministic()
                && Collations.named(collation.name()).equals(Optional.of(collation))
                && collation.order().provider() == other.collation.order().provider();
    }

    /** Whether this is what remains of that one and others, so that meeting it again changes nothing. */
    private boolean hasMet(Collated other) {
        return collation.name().contains("\"" + other.collation.name() + "\"")
                && (collation.order().equals(other.collation.order())
                        || collation.order().provider() == Collation.Provider.CONFLICT)
                && (collation.letters().isLike(other.collation.letters())
                        || collation.letters().provider() == Collation.Provider.CONFLICT);
    }

    private Collated conflictWith(Collated other) {
        if (strength == Strength.DEFAULT && hasMet(other)) {
            return this;
        }
        String both = "\"" + collation.name() + "\" and \"" + other.collation.name() + "\"";
        if (strength == Strength.EXPLICIT) {
            throw new SqlException(
                    SqlState.COLLATION_MISMATCH, "collation mismatch between explicit collations " + both);
        }
        Collation.Order order = collation.order();
        Collation.Letters letters = collation.letters();
        // The defaults of two databases, or their collations of one name, never meet in PostgreSQL. They may be used
        // for whatever they agree on.
        boolean databases = strength != Strength.IMPLICIT
                || (collation.name().equals(other.collation.name())
                        && collation.deterministic()
                        && other.collation.deterministic());
        return new Collated(
                new Collation(
                        both,
                        databases && order.equals(other.collation.order())
                                ? order
                                : Collation.Order.of(Collation.Provider.CONFLICT),
                        databases && letters.isLike(other.collation.letters())
                                ? letters
                                : Collation.Letters.of(Collation.Provider.CONFLICT),
                        databases),
                strength);
    }
}

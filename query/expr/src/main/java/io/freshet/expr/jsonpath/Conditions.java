package io.freshet.expr.jsonpath;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.row.Effort;
import io.freshet.expr.value.JsonPath.Exists;
import io.freshet.expr.value.JsonPath.IsUnknown;
import io.freshet.expr.value.JsonPath.Junction;
import io.freshet.expr.value.JsonPath.LikeRegex;
import io.freshet.expr.value.JsonPath.Not;
import io.freshet.expr.value.JsonPath.Predicate;
import io.freshet.expr.value.JsonPath.Relation;
import io.freshet.expr.value.JsonPath.Term;
import java.util.List;
import java.util.function.Function;

/** Decides the conditions of one run of a path. */
final class Conditions {
    private final PathQuery query;
    private final Walk walk;
    private final Effort.Tab effort;

    Conditions(PathQuery query, Walk walk, Effort.Tab effort) {
        this.query = query;
        this.walk = walk;
        this.effort = effort;
    }

    Truth decide(Predicate predicate) {
        try {
            return switch (predicate) {
                case Junction junction -> join(junction);
                case Not(Predicate operand) -> decide(operand).negated();
                case IsUnknown(Predicate operand) -> Truth.of(decide(operand) == Truth.UNKNOWN);
                case Exists(Term operand) -> Truth.of(walk.exists(operand));
                case Relation relation -> relate(relation);
                case LikeRegex like ->
                    any(
                            walk.operand(like.subject()),
                            item -> item.isTextual()
                                    ? Truth.of(query.regex(like)
                                            .in(item.textValue())
                                            .exist())
                                    : Truth.UNKNOWN);
            };
        } catch (Misfit _) {
            return Truth.UNKNOWN;
        }
    }

    private Truth join(Junction junction) {
        Truth decisive = Truth.of(!junction.all());
        Truth left = decide(junction.left());
        if (left == decisive) {
            return left;
        }
        Truth right = decide(junction.right());
        return right == decisive.negated() ? left : right;
    }

    private Truth relate(Relation relation) {
        List<JsonNode> lefts = walk.operand(relation.left());
        List<JsonNode> rights =
                relation.operator().equals("starts with") ? walk.all(relation.right()) : walk.operand(relation.right());
        return any(lefts, left -> any(rights, right -> Truth.ofRelation(relation.operator(), left, right)));
    }

    /** In strict mode an unknown outcome outweighs a true one, and in lax mode the other way round. */
    private Truth any(List<JsonNode> items, Function<JsonNode, Truth> test) {
        Truth decisive = query.isStrict() ? Truth.UNKNOWN : Truth.TRUE;
        Truth outcome = Truth.FALSE;
        for (JsonNode item : items) {
            effort.add(Walk.STEPS_AN_ITEM + (item.isTextual() ? item.textValue().length() : 0));
            Truth one = test.apply(item);
            if (one == decisive) {
                return one;
            }
            outcome = one == Truth.FALSE ? outcome : one;
        }
        return outcome;
    }
}

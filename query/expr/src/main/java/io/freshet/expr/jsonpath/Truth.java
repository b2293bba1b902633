package io.freshet.expr.jsonpath;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.freshet.expr.value.Numerics;
import java.util.Arrays;

/** The outcome of a condition. */
enum Truth {
    FALSE,
    UNKNOWN,
    TRUE;

    static Truth of(boolean value) {
        return value ? TRUE : FALSE;
    }

    static Truth ofRelation(String operator, JsonNode left, JsonNode right) {
        if (operator.equals("starts with")) {
            return left.isTextual() && right.isTextual() ? of(left.textValue().startsWith(right.textValue())) : UNKNOWN;
        }
        if (left.isNull() != right.isNull()) {
            return of(operator.equals("!="));
        }
        if (left.getNodeType() != right.getNodeType() || left.isContainerNode()) {
            return UNKNOWN;
        }
        int order = compare(left, right);
        return of(
                switch (operator) {
                    case "==" -> order == 0;
                    case "!=" -> order != 0;
                    case "<" -> order < 0;
                    case "<=" -> order <= 0;
                    case ">" -> order > 0;
                    default -> order >= 0;
                });
    }

    private static int compare(JsonNode left, JsonNode right) {
        return switch (left.getNodeType()) {
            case POJO -> Moment.of(left).compareWith(Moment.of(right));
            case NUMBER -> Numerics.charged(left.decimalValue()).compareTo(right.decimalValue());
            case STRING ->
                Arrays.compareUnsigned(
                        left.textValue().getBytes(UTF_8), right.textValue().getBytes(UTF_8));
            default -> Boolean.compare(left.booleanValue(), right.booleanValue());
        };
    }

    Truth negated() {
        return this == UNKNOWN ? this : of(this == FALSE);
    }

    JsonNode toItem() {
        return this == UNKNOWN ? NullNode.instance : BooleanNode.valueOf(this == TRUE);
    }
}

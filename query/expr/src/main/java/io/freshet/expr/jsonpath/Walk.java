package io.freshet.expr.jsonpath;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.JsonPath;
import io.freshet.expr.value.JsonPath.Access;
import io.freshet.expr.value.JsonPath.Arithmetic;
import io.freshet.expr.value.JsonPath.Descendants;
import io.freshet.expr.value.JsonPath.Filter;
import io.freshet.expr.value.JsonPath.Literal;
import io.freshet.expr.value.JsonPath.Member;
import io.freshet.expr.value.JsonPath.Method;
import io.freshet.expr.value.JsonPath.Place;
import io.freshet.expr.value.JsonPath.Predicate;
import io.freshet.expr.value.JsonPath.Signed;
import io.freshet.expr.value.JsonPath.Step;
import io.freshet.expr.value.JsonPath.Subscript;
import io.freshet.expr.value.JsonPath.Subscripts;
import io.freshet.expr.value.JsonPath.Term;
import io.freshet.expr.value.JsonPath.Variable;
import io.freshet.expr.value.JsonPath.Wildcard;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One run of a path over one document. Items go to a sink one by one, so a search can stop before it meets an error. */
final class Walk {
    static final int STEPS_AN_ITEM = 8;

    @FunctionalInterface
    interface Sink {
        /** True if no more are wanted. */
        boolean take(JsonNode item);
    }

    private static final Sink FIRST = _ -> true;
    private static final int BYTES_OF_A_PAIR = 320;
    private static final int BYTES_OF_A_SCALAR = 128;

    private final JsonNode root;
    private final JsonNode variables;
    private final Effort.Tab effort;
    private final Conditions conditions;
    private final boolean lax;
    private boolean skipsWrongShapes;
    private boolean quiet;
    private JsonNode current;
    private int lastIndex;

    /** The memory of the new nodes that are on their way to a sink. Other items are parts of the document. */
    private long passingBytes;

    /** The memory of all the lists of items that are still needed. */
    private long keptBytes;

    Walk(PathQuery query, PathQuery.Input input) {
        this.root = input.document();
        this.variables = input.variables();
        this.effort = input.effort();
        this.quiet = input.silent();
        this.conditions = new Conditions(query, this, effort);
        this.lax = !query.isStrict();
        this.skipsWrongShapes = lax;
        this.current = root;
    }

    boolean exists(Term term) {
        return lax ? emit(term, FIRST) : !all(term).isEmpty();
    }

    List<JsonNode> all(Term term) {
        List<JsonNode> items = new ArrayList<>();
        emit(term, into(items));
        return items;
    }

    Sink into(List<JsonNode> items) {
        long others = passingBytes;
        return item -> {
            items.add(item);
            Errors.checkGrowth(Long.BYTES * (items.size() - 1L), (long) Long.BYTES * items.size());
            keptBytes += 2 * Long.BYTES + passingBytes - others;
            Allowance.require(keptBytes);
            return false;
        };
    }

    /** Hands on an item that the path has made. */
    private boolean made(JsonNode item, Sink sink) {
        long length = item.isTextual()
                ? item.textValue().length()
                : item.isNumber() ? item.decimalValue().unscaledValue().bitLength() / Byte.SIZE : 0;
        long bytes = item.isObject() ? BYTES_OF_A_PAIR : BYTES_OF_A_SCALAR + length;
        effort.add(length);
        passingBytes += bytes;
        try {
            return sink.take(item);
        } finally {
            passingBytes -= bytes;
        }
    }

    /** Work whose lists of items end with it. */
    private <T> T briefly(Supplier<T> work) {
        long before = keptBytes;
        try {
            return work.get();
        } finally {
            keptBytes = before;
        }
    }

    /** Its items, with arrays' elements in their place in lax mode. */
    List<JsonNode> operand(Term term) {
        List<JsonNode> items = new ArrayList<>();
        Sink keep = into(items);
        emit(term, item -> unwrapped(item, keep));
        return items;
    }

    /** True if the sink wants no more. */
    boolean emit(Term term, Sink sink) {
        effort.add(STEPS_AN_ITEM);
        return switch (term) {
            case Literal(JsonNode value) -> sink.take(value);
            case Variable(String name) -> sink.take(variable(name));
            case Place place ->
                sink.take(place == Place.ROOT ? root : place == Place.CURRENT ? current : IntNode.valueOf(lastIndex));
            case Access(Term base, Step step) -> emit(base, item -> step(step, item, sink));
            case Predicate predicate -> sink.take(decide(predicate).toItem());
            case Signed signed -> each(operand(signed.operand()), item -> sign(signed, item, sink));
            case Arithmetic(String operator, Term left, Term right) ->
                made(briefly(() -> arithmetic(operator, operand(left), operand(right))), sink);
        };
    }

    private static JsonNode arithmetic(String operator, List<JsonNode> lefts, List<JsonNode> rights) {
        SqlState state = SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED;
        return ItemMethods.arithmetic(
                operator,
                onlyNumber(lefts, state, "left operand of jsonpath operator " + operator),
                onlyNumber(rights, state, "right operand of jsonpath operator " + operator));
    }

    private JsonNode variable(String name) {
        JsonNode value = variables.get(name);
        if (value == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"");
        }
        return value;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean sign(Signed signed, JsonNode item, Sink sink) {
        if (item.isNumber()) {
            return signed.negative()
                    ? made(ItemMethods.number(item.decimalValue().negate()), sink)
                    : sink.take(item);
        }
        if (sink == FIRST) {
            return false;
        }
        throw new Misfit(
                SqlState.SQL_JSON_NUMBER_NOT_FOUND, "operand of a unary jsonpath operator is not a numeric value");
    }

    private static BigDecimal onlyNumber(List<JsonNode> items, SqlState state, String what) {
        if (items.size() != 1 || !items.getFirst().isNumber()) {
            throw new Misfit(state, what + " is not a single numeric value");
        }
        return items.getFirst().decimalValue();
    }

    private boolean step(Step step, JsonNode item, Sink sink) {
        return switch (step) {
            case Member(String key) -> unwrapped(item, each -> member(each, key, sink));
            case Wildcard.MEMBERS ->
                unwrapped(
                        item,
                        each -> each.isObject()
                                ? each(each, sink)
                                : wrongShape(
                                        SqlState.SQL_JSON_OBJECT_NOT_FOUND, "wildcard member accessor", "an object"));
            case Wildcard.ELEMENTS ->
                item.isArray() ? each(item, sink) : isArrayLike(item, "wildcard array accessor") && sink.take(item);
            case Subscripts(List<Subscript> subscripts) ->
                isArrayLike(item, "array accessor") && elements(item, subscripts, sink);
            case Descendants levels -> descend(item, 0, levels, sink);
            case Filter(Predicate condition) -> unwrapped(item, each -> holds(condition, each) && sink.take(each));
            case Method method -> method(method, item, sink);
        };
    }

    private boolean member(JsonNode item, String key, Sink sink) {
        if (!item.isObject()) {
            return wrongShape(SqlState.SQL_JSON_MEMBER_NOT_FOUND, "member accessor", "an object");
        }
        JsonNode value = item.get(key);
        if (value == null && !skipsWrongShapes) {
            throw new Misfit(SqlState.SQL_JSON_MEMBER_NOT_FOUND, "JSON object does not contain key \"" + key + "\"");
        }
        return value != null && sink.take(known(value));
    }

    private boolean elements(JsonNode item, List<Subscript> subscripts, Sink sink) {
        int outer = lastIndex;
        int last = item.isArray() ? item.size() - 1 : 0;
        lastIndex = last;
        try {
            for (Subscript subscript : subscripts) {
                int from = index(subscript.from());
                int to = subscript.to() == null ? from : index(subscript.to());
                if (!skipsWrongShapes && (from < 0 || from > to || to > last)) {
                    throw new Misfit(SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of bounds");
                }
                for (int i = Math.max(from, 0); i <= Math.min(to, last); i++) {
                    effort.add(STEPS_AN_ITEM);
                    if (sink.take(item.isArray() ? item.get(i) : item)) {
                        return true;
                    }
                }
            }
            return false;
        } finally {
            lastIndex = outer;
        }
    }

    private int index(Term term) {
        SqlState state = SqlState.INVALID_SQL_JSON_SUBSCRIPT;
        BigDecimal index = briefly(() -> onlyNumber(all(term), state, "jsonpath array subscript"));
        return Misfit.unless(state, () -> (int) Integers.checked(index.toBigInteger(), TypeKind.INT4));
    }

    private boolean descend(JsonNode item, int level, Descendants levels, Sink sink) {
        boolean wanted = levels.firstLevel() == JsonPath.LAST_LEVEL
                ? levels.lastLevel() == JsonPath.LAST_LEVEL && level > 0 && !item.isContainerNode()
                : level >= levels.firstLevel();
        boolean outer = skipsWrongShapes;
        skipsWrongShapes = true;
        try {
            return (wanted && offer(item, level, sink))
                    || (level != levels.lastLevel() && each(item, child -> descend(child, level + 1, levels, sink)));
        } finally {
            skipsWrongShapes = outer;
        }
    }

    /** Where misfits are suppressed, PostgreSQL goes on past one that the container itself has caused. */
    private boolean offer(JsonNode item, int level, Sink sink) {
        try {
            return sink.take(item);
        } catch (Misfit misfit) {
            if (quiet && level == 0 && item.isContainerNode()) {
                return false;
            }
            throw misfit;
        }
    }

    private Truth decide(Predicate condition) {
        boolean outer = quiet;
        quiet = true;
        Truth truth = briefly(() -> conditions.decide(condition));
        quiet = outer;
        return truth;
    }

    private boolean holds(Predicate condition, JsonNode item) {
        JsonNode outer = current;
        current = item;
        Truth truth = decide(condition);
        current = outer;
        return truth == Truth.TRUE;
    }

    private boolean method(Method method, JsonNode item, Sink sink) {
        return switch (method.name()) {
            case "type" -> made(ItemMethods.apply(method, item), sink);
            case "size" ->
                isArrayLike(item, "item method .size()")
                        && made(IntNode.valueOf(item.isArray() ? item.size() : 1), sink);
            case "keyvalue" -> unwrapped(item, each -> pairs(each, sink));
            default -> unwrapped(item, each -> made(ItemMethods.apply(method, each), sink));
        };
    }

    /** Below the root a pair's id is an offset in PostgreSQL's own storage, so it is missing here, and {@link #known} refuses it. */
    @SuppressWarnings("ReferenceEquality")
    private boolean pairs(JsonNode item, Sink sink) {
        if (!item.isObject()) {
            throw new Misfit(
                    SqlState.SQL_JSON_OBJECT_NOT_FOUND,
                    "jsonpath item method .keyvalue() can only be applied to an object");
        }
        JsonNode id = item == root ? IntNode.valueOf(0) : MissingNode.getInstance();
        for (Map.Entry<String, JsonNode> member : item.properties()) {
            effort.add(STEPS_AN_ITEM);
            ObjectNode pair = JsonNodeFactory.instance.objectNode();
            pair.set("id", id);
            pair.put("key", member.getKey()).set("value", known(member.getValue()));
            if (made(pair, sink)) {
                return true;
            }
        }
        return false;
    }

    static JsonNode known(JsonNode item) {
        if (item.isMissingNode()) {
            throw SqlException.unsupported("the id that .keyvalue() gives below the root (take .key or .value)");
        }
        return item;
    }

    private boolean unwrapped(JsonNode item, Sink sink) {
        return (lax && item.isArray()) ? each(item, sink) : sink.take(item);
    }

    private boolean each(Iterable<JsonNode> items, Sink sink) {
        for (JsonNode item : items) {
            effort.add(STEPS_AN_ITEM);
            if (sink.take(known(item))) {
                return true;
            }
        }
        return false;
    }

    private boolean isArrayLike(JsonNode item, String step) {
        return lax || item.isArray() || wrongShape(SqlState.SQL_JSON_ARRAY_NOT_FOUND, step, "an array");
    }

    private boolean wrongShape(SqlState state, String step, String shape) {
        if (skipsWrongShapes) {
            return false;
        }
        throw new Misfit(state, "jsonpath " + step + " can only be applied to " + shape);
    }
}

package io.freshet.dataflow.operator;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.freshet.core.row.Vector;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A condition compiled to one loop of bytecode, with no vectors of intermediate results. Inputs must hold no ERROR. */
abstract class RowSelector {
    private static final ClassDesc SELF = ClassDesc.of(RowSelector.class.getName());
    private static final ClassDesc VECTOR = ClassDesc.of(Vector.class.getName());
    private static final int COLUMNS = 1;
    private static final int SIZE = 2;
    private static final int ROWS = 3;
    private static final int ROW = 4;
    private static final int COUNT = 5;
    private static final int FIRST_VECTOR = 6;

    private final List<byte[]> texts = new ArrayList<>();

    /** Lists the rows for which the condition is true, and returns their number. */
    abstract int select(Vector[] columns, int size, int[] rows);

    final boolean equalsText(Vector values, int row, int text) {
        byte[] bytes = texts.get(text);
        int start = values.offset(row);
        return values.length(row) == bytes.length
                && Arrays.equals(values.heap(), start, start + bytes.length, bytes, 0, bytes.length);
    }

    static boolean canCompile(Expr expr) {
        return switch (expr) {
            case Expr.And _, Expr.Or _ -> expr.children().stream().allMatch(RowSelector::canCompile);
            case Expr.Compare compare
            when compare.operator().isStrict() ->
                (isWord(compare.left()) && isWord(compare.right())) || isTextTest(compare);
            default -> false;
        };
    }

    static RowSelector compile(Expr condition) {
        List<byte[]> texts = new ArrayList<>();
        byte[] bytes = ClassFile.of()
                .build(
                        ClassDesc.of(RowSelector.class.getName() + "$Generated"),
                        type -> type.withSuperclass(SELF)
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(SELF, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        "select",
                                        MethodTypeDesc.of(CD_int, VECTOR.arrayType(), CD_int, CD_int.arrayType()),
                                        0,
                                        code -> loop(code, condition, texts)));
        try {
            RowSelector selector = (RowSelector) MethodHandles.lookup()
                    .defineHiddenClass(bytes, true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
            selector.texts.addAll(texts);
            return selector;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("generated code can't be loaded", e);
        }
    }

    private static void loop(CodeBuilder code, Expr condition, List<byte[]> texts) {
        Exprs.columns(condition).stream()
                .forEach(column ->
                        code.aload(COLUMNS).loadConstant(column).aaload().astore(FIRST_VECTOR + column));
        Label start = code.newLabel();
        Label next = code.newLabel();
        Label end = code.newLabel();
        code.iconst_0().istore(ROW).iconst_0().istore(COUNT);
        code.labelBinding(start).iload(ROW).iload(SIZE).if_icmpge(end);
        test(code, condition, next, texts);
        code.aload(ROWS).iload(COUNT).iload(ROW).iastore().iinc(COUNT, 1);
        code.labelBinding(next).iinc(ROW, 1).goto_(start);
        code.labelBinding(end).iload(COUNT).ireturn();
    }

    private static void test(CodeBuilder code, Expr expr, Label rejected, List<byte[]> texts) {
        switch (expr) {
            case Expr.Or or -> {
                Label accepted = code.newLabel();
                for (Expr operand : or.operands()) {
                    Label other = code.newLabel();
                    test(code, operand, other, texts);
                    code.goto_(accepted).labelBinding(other);
                }
                code.goto_(rejected).labelBinding(accepted);
            }
            case Expr.Compare compare -> compare(code, compare, rejected, texts);
            default -> expr.children().forEach(operand -> test(code, operand, rejected, texts));
        }
    }

    private static void compare(CodeBuilder code, Expr.Compare compare, Label rejected, List<byte[]> texts) {
        Exprs.columns(compare).stream()
                .forEach(column -> code.aload(FIRST_VECTOR + column)
                        .iload(ROW)
                        .invokevirtual(VECTOR, "isNull", MethodTypeDesc.of(CD_boolean, CD_int))
                        .ifne(rejected));
        if (isTextTest(compare)) {
            texts.add(((Expr.Literal) compare.right()).value().bytes());
            code.aload(0)
                    .aload(FIRST_VECTOR + ((Expr.Column) compare.left()).index())
                    .iload(ROW)
                    .loadConstant(texts.size() - 1);
            code.invokevirtual(SELF, "equalsText", MethodTypeDesc.of(CD_boolean, VECTOR, CD_int, CD_int));
            code.branch(compare.operator() == Comparison.EQUAL ? Opcode.IFEQ : Opcode.IFNE, rejected);
            return;
        }
        for (Expr operand : compare.children()) {
            if (operand instanceof Expr.Column column) {
                code.aload(FIRST_VECTOR + column.index())
                        .iload(ROW)
                        .invokevirtual(VECTOR, "word", MethodTypeDesc.of(CD_long, CD_int));
            } else {
                code.loadConstant(((Expr.Literal) operand).value().word());
            }
        }
        Opcode fails = switch (compare.operator()) {
            case EQUAL -> Opcode.IFNE;
            case LESS -> Opcode.IFGE;
            case LESS_OR_EQUAL -> Opcode.IFGT;
            case GREATER -> Opcode.IFLE;
            case GREATER_OR_EQUAL -> Opcode.IFLT;
            default -> Opcode.IFEQ;
        };
        code.lcmp().branch(fails, rejected);
    }

    private static boolean isWord(Expr expr) {
        return expr.type().kind().isPlainWord() && (expr instanceof Expr.Column || isValue(expr));
    }

    private static boolean isTextTest(Expr.Compare compare) {
        return (compare.operator() == Comparison.EQUAL || compare.operator() == Comparison.NOT_EQUAL)
                && compare.left() instanceof Expr.Column column
                && column.type().kind().isPlainBytes()
                && isValue(compare.right());
    }

    private static boolean isValue(Expr expr) {
        return expr instanceof Expr.Literal literal && !literal.value().isNull() && !Exprs.canFail(literal);
    }
}

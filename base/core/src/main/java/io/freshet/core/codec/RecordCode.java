package io.freshet.core.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Generates the class that passes one record's fields to their shapes, and makes a record from what they read. The shapes are its
 * constants, so the compiler inlines them and boxes nothing. It lives in the record's package, and so knows them only by the JDK's
 * interfaces. {@code journal/generated-codecs.md} has the measurements.
 */
final class RecordCode {
    private static final ClassDesc WRITER = describe(BiConsumer.class);
    private static final ClassDesc READER = describe(Function.class);
    private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
    private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, CD_Object);

    private final ClassDesc record;
    private final ClassDesc self;
    private final RecordComponent[] components;

    /** The two faces of a generated class. Neither deals with the number of fields. */
    record Fields(BiConsumer<Object, Output> writer, Function<Input, Object> reader) {}

    private RecordCode(Class<?> type) {
        this.record = describe(type);
        this.self = ClassDesc.of(type.getName() + "$$Fields");
        this.components = type.getRecordComponents();
    }

    @SuppressWarnings("unchecked") // The class is generated with just these methods.
    static Fields generate(Class<?> type, Shape[] shapes) {
        try {
            Object code = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(new RecordCode(type).build(), shapes, true, ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
            return new Fields((BiConsumer<Object, Output>) code, (Function<Input, Object>) code);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("no encoding for " + type.getName(), e);
        }
    }

    private byte[] build() {
        return ClassFile.of().build(self, type -> {
            type.withFlags(ACC_PUBLIC | ACC_FINAL).withInterfaceSymbols(WRITER, READER);
            for (int i = 0; i < components.length; i++) {
                type.withField(components[i].getName(), CD_Object, ACC_STATIC | ACC_FINAL);
            }
            type.withMethodBody(CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::takeShapes)
                    .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ACC_PUBLIC,
                            code -> code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                    .withMethodBody("accept", WRITE, ACC_PUBLIC, this::write)
                    .withMethodBody("apply", READ, ACC_PUBLIC, this::read);
        });
    }

    private void takeShapes(CodeBuilder code) {
        code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
                .ldc(DEFAULT_NAME)
                .ldc(CD_Object)
                .invokestatic(
                        CD_MethodHandles,
                        "classData",
                        MethodTypeDesc.of(CD_Object, CD_MethodHandles_Lookup, CD_String, CD_Class))
                .checkcast(CD_Object.arrayType());
        for (int i = 0; i < components.length; i++) {
            code.dup().loadConstant(i).aaload().putstatic(self, components[i].getName(), CD_Object);
        }
        code.return_();
    }

    private void write(CodeBuilder code) {
        for (RecordComponent component : components) {
            Class<?> type = component.getType();
            code.getstatic(self, component.getName(), CD_Object)
                    .checkcast(WRITER)
                    .aload(1)
                    .checkcast(record)
                    .invokevirtual(record, component.getName(), MethodTypeDesc.of(describe(type)));
            if (type.isPrimitive()) {
                code.invokestatic(boxed(type), "valueOf", MethodTypeDesc.of(boxed(type), describe(type)));
            }
            code.aload(2).invokeinterface(WRITER, "accept", WRITE);
        }
        code.return_();
    }

    private void read(CodeBuilder code) {
        code.new_(record).dup();
        for (RecordComponent component : components) {
            Class<?> type = component.getType();
            code.getstatic(self, component.getName(), CD_Object)
                    .checkcast(READER)
                    .aload(1)
                    .invokeinterface(READER, "apply", READ)
                    .checkcast(boxed(type));
            if (type.isPrimitive()) {
                code.invokevirtual(boxed(type), type.getName() + "Value", MethodTypeDesc.of(describe(type)));
            }
        }
        ClassDesc[] parameters = Arrays.stream(components)
                .map(component -> describe(component.getType()))
                .toArray(ClassDesc[]::new);
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
                .areturn();
    }

    private static ClassDesc boxed(Class<?> type) {
        return describe(MethodType.methodType(type).wrap().returnType());
    }

    private static ClassDesc describe(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }
}

package dev.cenotaph.protocol.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts a long request's entries before it is parsed. An entry can be two bytes on the wire and
 * sixty in the heap, so a limit on a message's length does not bound what parsing it takes.
 */
final class CheckedRequests<T> implements PrototypeMarshaller<T> {
  /** Several times what any call takes, so that a call's own limit gives the usual error. */
  static final int MAX_ENTRIES = 250_000;

  /** A shorter message cannot have too many. */
  private static final int SHORT_BYTES = 2 * MAX_ENTRIES;

  /** So many bytes of packed numbers take at most as much heap as one entry. */
  private static final int PACKED_BYTES_PER_ENTRY = 8;

  static final Status REFUSED =
      Status.INVALID_ARGUMENT.withDescription(
          "The request has more than " + MAX_ENTRIES + " entries; send it in parts");

  private final PrototypeMarshaller<T> plain;
  private final Message prototype;

  /** Stands in for a refused request, because gRPC would report an exception as UNKNOWN. */
  private final T refused;

  private CheckedRequests(PrototypeMarshaller<T> plain) {
    this.plain = plain;
    prototype = (Message) Objects.requireNonNull(plain.getMessagePrototype());
    refused = plain.getMessageClass().cast(prototype.newBuilderForType().buildPartial());
  }

  static ServerServiceDefinition of(ServerServiceDefinition service) {
    var checked = ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> checked.addMethod(of(method)));
    return checked.build();
  }

  private static <Q, R> ServerMethodDefinition<Q, R> of(ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> plain = method.getMethodDescriptor();
    var requests = new CheckedRequests<>((PrototypeMarshaller<Q>) plain.getRequestMarshaller());
    return ServerMethodDefinition.create(
        plain.toBuilder(requests, plain.getResponseMarshaller()).build(),
        method.getServerCallHandler());
  }

  static <Q> boolean isRefused(MethodDescriptor<Q, ?> method, Q request) {
    // Compares by identity, because a real empty request is equal to the stand-in.
    return method.getRequestMarshaller() instanceof CheckedRequests<?> checked
        && checked.refused == request;
  }

  T parse(byte[] message) throws IOException {
    if (message.length > SHORT_BYTES
        && entries(CodedInputStream.newInstance(message), prototype.getDescriptorForType())
            > MAX_ENTRIES) {
      return refused;
    }
    return getMessageClass().cast(Frame.parse(prototype, message));
  }

  @Override
  public T parse(InputStream stream) {
    try {
      return stream instanceof KnownLength && stream.available() <= SHORT_BYTES
          ? plain.parse(stream)
          : parse(stream.readAllBytes());
    } catch (IOException e) {
      throw Status.INTERNAL.withCause(e).asRuntimeException();
    }
  }

  @Override
  public InputStream stream(T value) {
    return plain.stream(value);
  }

  @Override
  public Class<T> getMessageClass() {
    return plain.getMessageClass();
  }

  @Override
  public @Nullable T getMessagePrototype() {
    return plain.getMessagePrototype();
  }

  private static long entries(CodedInputStream in, Descriptor type) throws IOException {
    long entries = 0;
    for (int tag; entries <= MAX_ENTRIES && (tag = in.readTag()) != 0; ) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      entries += field == null || field.isRepeated() ? 1 : 0;
      if (field == null || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        in.skipField(tag);
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        entries += entries(in, field.getMessageType());
        in.skipRawBytes(in.getBytesUntilLimit());
        in.popLimit(outer);
      } else {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        entries += field.isPackable() ? length / PACKED_BYTES_PER_ENTRY : 0;
      }
    }
    return entries;
  }
}

package dev.cenotaph.protocol.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unit of the frames port, which carries the gRPC services without HTTP/2.
 *
 * <pre>length of the rest:4 call:4 kind:1 code:1 text's length:2 text message</pre>
 */
final class Frame {
  static final int VERSION = 1;
  static final int LENGTH_BYTES = 4;

  private static final int HEAD_BYTES = 8;
  private static final int MAX_TEXT_CHARS = 4096;
  static final int MAX_OVERHEAD_BYTES = LENGTH_BYTES + HEAD_BYTES + 3 * MAX_TEXT_CHARS;

  private static final List<Kind> KINDS = List.of(Kind.values());

  /**
   * The messages whose fields stay in the array that they arrived in. They carry writes in bulk,
   * and are let go of whole. In any other, one small field could keep a large array alive.
   */
  private static final Set<String> BULK = Set.of("WriteBatch", "CopyMessage", "LogPiece");

  /** The order is the wire's numbering. */
  enum Kind {
    /**
     * The client's first frame. Its code is the version, and its text the authorization. Its
     * message may name the store that the calls are for.
     */
    HELLO,
    /** Sent back by the server. */
    PING,
    /** Starts a call of the method that the text names. */
    OPEN,
    /** OPEN, MESSAGE and END in one. */
    REQUEST,
    MESSAGE,
    /** MESSAGE, and END with the status OK. */
    REPLY,
    /** The sender has no more messages. From the server, the code and text are the status. */
    END,
    CANCEL
  }

  final int call;
  final Kind kind;
  final int code;
  final String text;
  private final byte[] message;

  /** Reads what follows a frame's length. Throws if that is no frame. */
  Frame(ByteBuf bytes) {
    call = bytes.readInt();
    kind = KINDS.get(bytes.readUnsignedByte());
    code = bytes.readUnsignedByte();
    text = bytes.readString(bytes.readUnsignedShort(), UTF_8);
    message = ByteBufUtil.getBytes(bytes);
  }

  static byte[] encode(int call, Kind kind, int code, String text, @Nullable Object message) {
    byte[] words = text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS)).getBytes(UTF_8);
    MessageLite body = (MessageLite) message;
    int size = body == null ? 0 : body.getSerializedSize();
    ByteBuffer frame = ByteBuffer.allocate(LENGTH_BYTES + HEAD_BYTES + words.length + size);
    frame.putInt(frame.capacity() - LENGTH_BYTES).putInt(call);
    frame
        .put((byte) KINDS.indexOf(kind))
        .put((byte) code)
        .putShort((short) words.length)
        .put(words);
    if (body != null) {
      try {
        body.writeTo(CodedOutputStream.newInstance(frame.array(), frame.position(), size));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return frame.array();
  }

  static byte[] encode(int call, Kind kind, @Nullable Object message) {
    return encode(call, kind, 0, "", message);
  }

  static byte[] end(int call, Status status) {
    String why = Objects.toString(status.getDescription(), "");
    return encode(call, Kind.END, status.getCode().value(), why, null);
  }

  Status status() {
    return Status.fromCodeValue(code).withDescription(text.isEmpty() ? null : text);
  }

  /** The store that a HELLO names, or an empty text. */
  String store() throws IOException {
    return StringValue.parseFrom(message).getValue();
  }

  <T> T message(MethodDescriptor.Marshaller<T> type) throws IOException {
    if (type instanceof CheckedRequests<T> checked) {
      return checked.parse(message);
    }
    var typed = (MethodDescriptor.PrototypeMarshaller<T>) type;
    MessageLite prototype = (MessageLite) Objects.requireNonNull(typed.getMessagePrototype());
    return typed.getMessageClass().cast(parse(prototype, message));
  }

  /** The message may keep the array, which must not change afterwards. */
  static MessageLite parse(MessageLite prototype, byte[] bytes) throws IOException {
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    in.enableAliasing(BULK.contains(prototype.getClass().getSimpleName()));
    MessageLite parsed = prototype.getParserForType().parseFrom(in);
    in.checkLastTagWas(0);
    return parsed;
  }
}

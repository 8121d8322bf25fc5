<included>
  <logger name="dev.cenotaph" level="${CENOTAPH_LOG:-INFO}"/>
  <!-- HttpServer reports Javalin's failures itself, in one line and without the request's path. -->
  <logger name="io.javalin" level="OFF"/>
  <!-- It warns at length about every dead peer. The authority logs changes of leader itself. -->
  <logger name="org.apache.ratis.grpc" level="${CENOTAPH_LIBRARY_LOG:-ERROR}"/>
  <!-- It prints a stack trace for each answer to a caller that has given up. -->
  <logger name="io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler" level="${CENOTAPH_LIBRARY_LOG:-ERROR}"/>
  <!-- It warns at every attempt to reach a broker. The connector reports failures itself. -->
  <logger name="org.apache.kafka" level="${CENOTAPH_LIBRARY_LOG:-ERROR}"/>
  <!-- Their warnings quote paths, which may hold a row's values. The connector reports failures itself. -->
  <logger name="org.apache.iceberg" level="${CENOTAPH_LIBRARY_LOG:-ERROR}"/>
  <logger name="org.apache.hadoop" level="${CENOTAPH_LIBRARY_LOG:-ERROR}"/>
</included>

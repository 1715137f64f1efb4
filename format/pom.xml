<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.loglake</groupId>
    <artifactId>loglake</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>loglake-format</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.loglake</groupId>
      <artifactId>loglake-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-format-structures</artifactId>
      <version>1.18.2</version>
    </dependency>
  </dependencies>
</project>

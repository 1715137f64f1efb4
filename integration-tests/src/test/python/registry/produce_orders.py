"""Sends the same orders as Avro, Protobuf and JSON, with Confluent's serializers.

Arguments: the Kafka address, the registry's URL, its CA file, user:password, and the order count.
"""

import json
import subprocess
import sys
import tempfile
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from importlib import import_module
from pathlib import Path
from sysconfig import get_path
from typing import Any

from confluent_kafka import Producer
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.json_schema import JSONSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext

CUSTOMER_SCHEMA = {
    "type": "record",
    "name": "common.Customer",
    "fields": [
        {"name": "country", "type": "string"},
        {"name": "scores", "type": {"type": "array", "items": "int"}},
    ],
}
ORDER_SCHEMA = {
    "type": "record",
    "name": "shop.Order",
    "fields": [
        {"name": "order_id", "type": "long"},
        {"name": "ordered_at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "due_on", "type": {"type": "int", "logicalType": "date"}},
        {"name": "total", "type": {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2}},
        {"name": "status", "type": {"type": "enum", "name": "Status", "symbols": ["OPEN", "PAID"]}},
        {"name": "note", "type": ["null", "string"]},
        {"name": "customer", "type": "common.Customer"},
        {"name": "tags", "type": {"type": "map", "values": "string"}},
    ],
}
JSON_SCHEMA = {"$schema": "http://json-schema.org/draft-07/schema#", "title": "Order", "type": "object"}


def create_order(number: int) -> dict[str, Any]:
    return {
        "order_id": number,
        "ordered_at": datetime(2027, 1, 1, tzinfo=UTC) + timedelta(milliseconds=1500 * number),
        "due_on": date(2027, 1, 1) + timedelta(days=number % 400),
        "total": Decimal(7 * number - 500) / 100,
        "status": "PAID" if number % 3 else "OPEN",
        "note": f'é"{number}' if number % 2 else None,
        "customer": {"country": f"c{number % 5}", "scores": [1, -number]},
        "tags": {"shelf": str(number % 7)},
    }


def compile_order_message() -> Any:
    with tempfile.TemporaryDirectory() as output_directory:
        subprocess.run(
            [
                Path(sys.prefix, "bin", "protoc"),
                f"--proto_path={Path(__file__).parent}",
                f"--proto_path={get_path('purelib')}",
                f"--python_out={output_directory}",
                "orders.proto",
                "common/customer.proto",
            ],
            check=True,
        )
        sys.path.append(output_directory)
        return import_module("orders_pb2").Events.Order


def convert_to_message(message_type: Any, order: dict[str, Any]) -> Any:
    day = order["due_on"]
    due_on = {"year": day.year, "month": day.month, "day": day.day}
    return message_type(**order | {"due_on": due_on, "total": float(order["total"])})


def produce_orders(kafka: str, url: str, ca_file: str, login: str, order_count: int) -> None:
    registry = SchemaRegistryClient(
        {
            "url": url,
            "ssl.ca.location": ca_file,
            "basic.auth.user.info": login,
        }
    )
    registry.register_schema("customer", Schema(json.dumps(CUSTOMER_SCHEMA), "AVRO"))
    references = [SchemaReference("common.Customer", "customer", 1)]
    order_message = compile_order_message()
    formats = {
        "avro": (
            AvroSerializer(registry, Schema(json.dumps(ORDER_SCHEMA), "AVRO", references)),
            lambda order: order,
        ),
        "protobuf": (
            ProtobufSerializer(order_message, registry),
            lambda order: convert_to_message(order_message, order),
        ),
        "json": (
            JSONSerializer(json.dumps(JSON_SCHEMA), registry),
            lambda order: json.loads(json.dumps(order, default=str)),
        ),
    }
    producer = Producer({"bootstrap.servers": kafka, "enable.idempotence": True})
    for name, (serialize_value, convert_order) in formats.items():
        context = SerializationContext(f"{name}_orders", MessageField.VALUE)
        for number in range(order_count):
            producer.produce(context.topic, serialize_value(convert_order(create_order(number)), context))
        if producer.flush(60):
            sys.exit(f"Kafka did not acknowledge all records: topic={context.topic}")


if __name__ == "__main__":
    produce_orders(*sys.argv[1:5], int(sys.argv[5]))

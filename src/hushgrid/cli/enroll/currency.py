"""`hushgrid enroll DIR currency`: the currency in which members are shown prices."""

import argparse
import re

from hushgrid.authority.deployment import Deployment


def parse_currency(text: str) -> str:
    if not re.fullmatch("[A-Za-z]{3}", text):
        raise argparse.ArgumentTypeError(f"give its three-letter code, such as EUR, not {text!r}")
    return text.upper()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("currency", type=parse_currency, metavar="CODE", help="such as EUR")


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.register.servers.change_charter(currency=arguments.currency)
    return f"Members now see prices in {arguments.currency}. No price is converted."

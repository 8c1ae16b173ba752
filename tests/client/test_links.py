"""Every relative link in the project's pages resolves, and so does every page that the code names."""

import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
CODE = [
    *(path for folder in ("src", "tests", "bench") for path in (ROOT / folder).rglob("*.py")),
    *ROOT.glob("src/**/*.[ch]*p"),
    *ROOT.glob("src/**/*.h"),
    *(path for path in ROOT.glob("deploy/**/*") if path.is_file()),
]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


@cache
def anchors(page):
    """The page's headings, spelt as GitHub spells them in a link."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(page, link):
    path, _, anchor = link.partition("#")
    target = (page.parent / path).resolve() if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_relative_links_and_their_anchors_resolve():
    links = [(page, link) for page in PAGES for link in re.findall(r"\]\(([^)\s:]+)\)", prose(page))]
    assert links
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in links if not resolves(page, link)] == []


def test_pages_that_the_code_names_exist():
    pattern = r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?"
    named = [(file, page) for file in CODE for page in re.findall(pattern, file.read_text())]
    assert named
    assert [f"{file}: {page}" for file, page in named if not resolves(ROOT / "README.md", page)] == []

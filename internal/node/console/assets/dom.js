// Construction of DOM nodes. Strings only ever become text nodes or attribute values.

/** @typedef {Node | string | false | undefined} Leaf */
/** @typedef {Leaf | (Leaf | Leaf[])[]} Content */

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);

/** Control characters, and the format characters that are invisible or reorder the surrounding text. */
const HIDDEN_CHARACTER = /([\p{Cc}\p{Bidi_Control}\u200b\u2028\u2029\u2060\ufeff])/u;

/** @param {string} text @param {boolean} keepsLineBreaks @returns {(Node | string)[]} */
function escapeHiddenCharacters(text, keepsLineBreaks) {
  return text.split(HIDDEN_CHARACTER).map((part, index) => {
    if (index % 2 === 0 || (keepsLineBreaks && "\n\t".includes(part))) return part;
    return createElement("span", { class: "escape" }, `\\u${part.charCodeAt(0).toString(16).padStart(4, "0")}`);
  });
}

/** @param {string} tag @param {Record<string, string | number | boolean | undefined>} attributes @param {Content[]} children */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : String(value));
  }
  for (const child of children.flat(2)) {
    if (!child) continue;
    for (const part of typeof child === "string" ? escapeHiddenCharacters(child, tag === "pre") : [child]) element.append(part);
  }
  return element;
}

/**
 * Makes `content` the children of `parent`. It changes existing nodes where it can, so that a refresh keeps the focus,
 * the selection and scroll offsets. Event listeners of `content` are therefore not reliable.
 * @param {Element} parent @param {Content[]} content
 */
export function updateContent(parent, ...content) {
  copyChildren(parent, createElement("div", {}, ...content));
}

/** @param {Element} target @param {Element} source */
function copyChildren(target, source) {
  const [oldNodes, newNodes] = [[...target.childNodes], [...source.childNodes]];
  for (const [index, newNode] of newNodes.entries()) {
    const oldNode = oldNodes[index];
    if (!oldNode) target.append(newNode);
    else if (oldNode.nodeName !== newNode.nodeName) oldNode.replaceWith(newNode);
    else if (oldNode instanceof Element && newNode instanceof Element) copyElement(oldNode, newNode);
    else if (oldNode.nodeValue !== newNode.nodeValue) oldNode.nodeValue = newNode.nodeValue;
  }
  for (const oldNode of oldNodes.slice(newNodes.length)) oldNode.remove();
}

/** @param {Element} target @param {Element} source */
function copyElement(target, source) {
  if (target.isEqualNode(source)) return;
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  copyChildren(target, source);
}
